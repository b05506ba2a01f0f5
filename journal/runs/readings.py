#!/usr/bin/env python3
"""Says where the time went in one window of a run of deploy/bench-hosts.sh.

    readings.py DIR FROM TO

DIR has the --out directory of each host. FROM and TO are seconds of the run, and multiples of five.
"""

import gzip
import re
import sys
from collections import Counter, defaultdict
from pathlib import Path

Values = dict[str, float]
STALL, BEHIND = "rangefeed_node_stall_seconds", "rangefeed_capture_stores_behind_seconds"
TICKS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def parse(line: str) -> Values:
    words = line.split()
    if words[0] == "cpu":
        return dict(zip(TICKS, map(float, words[1:])))
    if words[0] == "process":
        return {f"ours {words[1]}": float(words[3]) + float(words[4])} if words[2] == "(rangefeed)" else {}
    if words[0].endswith(":") and words[0] != "lo:":
        return {f"packets {words[0]}": float(words[2]) + float(words[10])}
    if words[0].startswith(("rangefeed_", "process_")):
        return {" ".join(words[:-1]): float(words[-1])}
    return {}


def rise(path: Path, first: int, last: int) -> Values:
    """Returns by how much each count rose, or nothing if the file lacks a reading."""
    readings: dict[int, Values] = defaultdict(dict)
    for line in gzip.open(path, "rt"):
        if line.startswith("@"):
            second = int(line.split()[1])
        elif second in (first, last):
            readings[second] |= parse(line)
    before, after = readings[first], readings[last]
    return {name: value - before.get(name, 0) for name, value in after.items()} if before else {}


def rank(values: list[float], share: float) -> float:
    return sorted(values)[min(int(share * len(values)), len(values) - 1)]


def spread(values: list[float], form: str = ".0f") -> str:
    return " / ".join(format(rank(values, share), form) for share in (0.5, 0.9, 1))


def buckets(values: Values, prefix: str) -> list[tuple[float, float]]:
    return sorted((float(name.split('le="')[1][:-2]), count) for name, count in values.items() if name.startswith(prefix))


def quantile(histogram: list[tuple[float, float]], share: float) -> float:
    """Returns milliseconds, as if the samples were spread evenly within their bucket."""
    wanted, low, below = share * histogram[-1][1], 0.0, 0.0
    for high, count in histogram:
        if count >= wanted:
            return 1000 * (low + (min(high, 2 * low + 1) - low) * (wanted - below) / max(count - below, 1))
        low, below = high, count
    return 0


def total(nodes: list[Values]) -> Values:
    sums: Values = defaultdict(float)
    for node in nodes:
        for name, value in node.items():
            sums[name] += value
    return sums


def share_of(host: Values, *names: str) -> float:
    return 100 * sum(host[name] for name in names) / sum(host[name] for name in TICKS)


def main() -> None:
    first, last = int(sys.argv[2]), int(sys.argv[3])
    hosts: dict[str, list[Values]] = defaultdict(list)
    nodes: dict[str, list[Values]] = defaultdict(list)
    stores: dict[str, tuple[Values, Values]] = {}  # By id: its own readings, and its host's.
    for out in sorted(path.parent for path in Path(sys.argv[1]).glob("*/readings")):
        names = [path.name.split(".")[0] for path in out.glob("*.log.gz")]
        role = next((role for role in ("control", "capture", "store", "load") if any(name.startswith(role) for name in names)), "consumer")
        if not (host := rise(out / "readings/host.txt.gz", first, last)):
            continue
        hosts[role].append(host)
        for path in out.glob(f"readings/{role}*"):
            if node := rise(path, first, last):
                nodes[role].append(node)
                log = gzip.open(out / path.name.replace(".txt", ".log"), "rt").read()
                if role == "store" and (found := re.search(r"\b(?:store|id)=(\d+)", log)):
                    stores[found[1]] = node, host

    print("Hosts, in % of their cores: median / 90th percentile / most")
    for role, some in hosts.items():
        for host in some:
            host["ours"] = sum(ticks for name, ticks in host.items() if name.startswith("ours "))
            host["others"] = max(sum(host[name] for name in ("user", "nice", "system", "irq", "softirq")) - host["ours"], 0)
        cells = [f"{name} {spread([share_of(host, name) for host in some])}" for name in ("ours", "others", "iowait", "steal", "idle")]
        packets = [max(count for name, count in host.items() if name.startswith("packets")) / (last - first) / 1000 for host in some]
        print(f"  {role:9}", "; ".join(cells), f"; thousands of packets a second {spread(packets)}")

    print("How late a node wakes, in ms: p50 / p90 / p99 / p99.9")
    for role, some in nodes.items():
        histogram = buckets(total(some), STALL + "_bucket")
        print(f"  {role:9}", " / ".join(f"{quantile(histogram, share):.1f}" for share in (0.5, 0.9, 0.99, 0.999)))

    capture = total(nodes["capture"])
    print("How far the stores are behind the newest watermark, in ms: p50 / p99")
    for share in ("50%", "90%", "100%"):
        histogram = buckets(capture, f'{BEHIND}_bucket{{share="{share}"')
        print(f"  {share:9} {quantile(histogram, 0.5):.0f} / {quantile(histogram, 0.99):.0f}")
    print("What a watermark of the quickest 90% waited for, in ms")
    for name, value in capture.items():
        if name.startswith("rangefeed_capture_usual_store_wait_seconds_sum"):
            print(f"  {name.split(chr(34))[1]:9} {1000 * value / capture[name.replace('_sum', '_count')]:.1f}")

    sums = total(nodes["store"])
    print("A part's mean time, in ms:", ", ".join(
        f"{step} {(sums[f'rangefeed_store_parts_{step}_milliseconds_total'] + 1000 * sums[f'rangefeed_store_parts_{step}_seconds_total']) / max(sums['rangefeed_store_parts_stamped_total'], 1):.0f}" for step in ("voting", "committing")))
    for name in ("rangefeed_capture_join_frontier_age_seconds", "rangefeed_capture_join_age_seconds"):
        if (histogram := buckets(capture, name + "_bucket")) and histogram[-1][1]:
            print(f"{name}, in ms: p50 {quantile(histogram, 0.5):.0f}, p99 {quantile(histogram, 0.99):.0f}")

    def mean_ms(node: Values, metric: str) -> float:
        return 1000 * node[metric + "_sum"] / max(node[metric + "_count"], 1)

    def describe(node: Values, host: Values) -> list[float]:
        return [share_of(host, "steal"), mean_ms(node, STALL), mean_ms(node, "rangefeed_store_sync_seconds"),
                node["rangefeed_store_changes_total"] / (last - first), node["rangefeed_store_elections_total"]]

    held: Counter[str] = Counter()
    for name, value in capture.items():
        if name.startswith("rangefeed_capture_checkpoint_long_wait_seconds_total"):
            held[name.split('"')[3]] += round(1000 * value / len(nodes["capture"]))
    print(f"Waits of 100 ms or more took {held.total() / 10 / (last - first):.0f}% of the time. The stores that had most of them:")
    print("  store  ms held  % stolen  ms late  ms a sync  changes/s  elections")
    usual = [rank(list(column), 0.5) for column in zip(*(describe(*store) for store in stores.values()))]
    for store, ms, row in [(store, ms, describe(*stores[store])) for store, ms in held.most_common(10) if store in stores] + [("median", 0, usual)]:
        print(f"  {store:6} {ms:7}", *(f"{value:9.1f}" for value in row))
    starved = sorted(stores, key=lambda store: -share_of(stores[store][1], "steal"))[: len(stores) // 10]
    print(f"The tenth of the stores with the most stolen time had {100 * sum(held[store] for store in starved) / max(held.total(), 1):.0f}% of those waits.")


main()
