"""Names a writer as the owner of its transactions, as internal/store/tikv/doc.go specifies."""

import base64
import re
import secrets
from pathlib import Path
from urllib.parse import unquote_to_bytes

from .wire import Field

_PREFIX = b"rangefeed-owner/"


def new_owner(certs: Path | None) -> list[Field]:
    """Returns fields for each request's context: a secret, and the name that the writer keeps if its certificate gets another."""
    name = b"" if certs is None else _name_in((certs / "tls.crt").read_bytes())
    return [(18, _PREFIX + secrets.token_bytes(16)), (24, name and _PREFIX + name)]


def _name_in(chain: bytes) -> bytes:
    """Returns the name in the first certificate, or nothing if that is one which no node accepts."""
    pem = re.search(rb"-----BEGIN CERTIFICATE-----([^-]*)", chain)
    # The standard library parses no certificates. In DER a URI follows the tag 0x86, and its length.
    uri = re.search(rb"\x86\x81?(.)(rangefeed://.*)", base64.b64decode(pem[1]), re.DOTALL | re.IGNORECASE) if pem else None
    return unquote_to_bytes(uri[2][: ord(uri[1])].rpartition(b"/")[2]) if uri else b""
