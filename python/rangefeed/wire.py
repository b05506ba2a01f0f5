"""The little of Protocol Buffers, and of TiKV's encoding of keys, that the writer needs. It does no I/O."""

from collections.abc import Iterable

from .errors import Unavailable

Field = tuple[int, int | bytes]

_VARINT, _FIXED64, _BYTES, _FIXED32 = 0, 1, 2, 5
_GROUP = 8
_PUT, _DELETE = 0, 1
_MALFORMED = "a reply is not a protocol buffer; is that address a node's?"


def _varint(n: int) -> bytes:
    out = bytearray()
    while n > 0x7F:
        out.append(n & 0x7F | 0x80)
        n >>= 7
    out.append(n)
    return bytes(out)


def pack(fields: Iterable[Field]) -> bytes:
    parts: list[bytes] = []
    for number, value in fields:
        if isinstance(value, int):
            parts += _varint(number << 3 | _VARINT), _varint(value)
        else:
            parts += _varint(number << 3 | _BYTES), _varint(len(value)), value
    return b"".join(parts)


def mutation(key: bytes, value: bytes | None) -> bytes:
    """Returns a Mutation of TiKV's protocol. A value of None is a delete."""
    return pack([(1, _DELETE if value is None else _PUT), (2, key), (3, value or b"")])


class Message:
    """A decoded message. A field that is absent reads as zero or as empty."""

    outcome: int | None = None
    """That of the commit call, if the message has come by that."""

    def __init__(self, data: bytes) -> None:
        self._numbers: dict[int, int] = {}
        self._strings: dict[int, list[bytes]] = {}
        at = 0

        def varint() -> int:
            nonlocal at
            n = shift = 0
            while at < len(data):
                byte = data[at]
                at, n, shift = at + 1, n | (byte & 0x7F) << shift, shift + 7
                if byte < 0x80:
                    return n
            raise Unavailable(_MALFORMED)

        while at < len(data):
            number, kind = divmod(varint(), 8)
            if kind == _VARINT:
                self._numbers[number] = varint()
                continue
            size = varint() if kind == _BYTES else {_FIXED64: 8, _FIXED32: 4}.get(kind)
            if size is None or at + size > len(data):
                raise Unavailable(_MALFORMED)
            self._strings.setdefault(number, []).append(data[at : at + size])
            at += size

    def has(self, field: int) -> bool:
        return field in self._strings

    def number(self, field: int) -> int:
        return self._numbers.get(field, 0)

    def string(self, field: int) -> bytes:
        return self._strings.get(field, [b""])[-1]

    def text(self, field: int) -> str:
        return self.string(field).decode(errors="replace")

    def message(self, field: int) -> "Message":
        return Message(self.string(field))

    def messages(self, field: int) -> list["Message"]:
        return [Message(data) for data in self._strings.get(field, [])]


def encode_key(key: bytes) -> bytes:
    """Control names keys in groups of eight bytes, each followed by a byte that counts its padding."""
    groups = (key[at : at + _GROUP] for at in range(0, len(key) + 1, _GROUP))
    return b"".join(group.ljust(_GROUP, b"\0") + bytes([0xFF - _GROUP + len(group)]) for group in groups)


def decode_key(encoded: bytes) -> bytes:
    return b"".join(encoded[at : at + _GROUP - (0xFF - encoded[at + _GROUP])] for at in range(0, len(encoded), _GROUP + 1))
