"""Reports how faults on single machines affected the groups that had a process there."""

import csv
import math
from collections import defaultdict
from typing import NamedTuple

from machine import parse_name

# A group gets this long to react to the start of a fault, and to its end.
REACTION_SECONDS = 5


class Fault(NamedTuple):
    start_time: float
    end_time: float
    host: str
    label: str


def read_faults(file, hosts):
    faults = []
    for line in filter(str.strip, file.read_text("utf-8-sig").splitlines()):
        try:
            start_time, end_time, host, label = line.strip().split(maxsplit=3)
            faults.append(Fault(float(start_time), float(end_time), hosts[hosts.index(host)], label))
        except ValueError:
            raise SystemExit(f"{file}: expected START END SERVER LABEL, but got {line!r}") from None
    return faults


def read_timeline(file):
    """Returns the time in seconds and the latency in milliseconds of each write, by group."""
    writes = defaultdict(list)
    with open(file) as rows:
        for row in csv.DictReader(rows):
            writes[int(row["group"])].append((int(row["start_epoch_ms"]) / 1000, float(row["latency_ms"])))
    return writes


def format_latency(latency_ms):
    return "Infinity" if math.isinf(latency_ms) else round(latency_ms, 1)


def compute_percentile(latencies, percent):
    ordered = sorted(latencies)
    return format_latency(ordered[math.ceil(len(ordered) * percent / 100) - 1]) if ordered else None


def find_roles(names, elections, time):
    """Returns, by group, the most important role that one of names had at time."""
    leaders = {parse_name(name)[1]: name for election_time, name in elections if election_time < time}
    groups = {parse_name(name)[1] for name in names}
    return {
        group: "leader" if leader in names else "follower" if group in groups else "witness"
        for group, leader in sorted(leaders.items())
        if groups & {group, None}
    }


def describe_faults(faults, names_by_host, elections, writes):
    """Returns one record for each fault and each group that had a process on its host."""

    def is_undisturbed(time):
        return not any(fault.start_time - 1 < time < fault.end_time + REACTION_SECONDS for fault in faults)

    def select_latencies(group, start_time, end_time):
        return (latency for time, latency in writes[group] if start_time <= time < end_time)

    records = []
    for start_time, end_time, host, label in faults:
        for group, role in find_roles(names_by_host.get(host, []), elections, start_time).items():
            delays = [
                round(time - start_time, 2)
                for time, name in elections
                if parse_name(name)[1] == group and start_time <= time < end_time
            ]
            steady_latencies = (latency for time, latency in writes[group] if is_undisturbed(time))
            records.append(
                {
                    "fault": label,
                    "role": role,
                    "group": group,
                    "steady_p99_ms": compute_percentile(steady_latencies, 99),
                    "p99_ms": compute_percentile(select_latencies(group, start_time + REACTION_SECONDS, end_time), 99),
                    "max_ms": compute_percentile(select_latencies(group, start_time - 1, end_time), 100),
                    "election_seconds": min(delays, default=None),
                }
            )
    return records
