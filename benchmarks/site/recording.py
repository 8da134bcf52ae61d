"""Reads what the machines recorded during one event, with all times on the first server's clock."""

import json
import math
import re
from bisect import bisect_left, bisect_right
from collections import defaultdict
from datetime import datetime

from machine import parse_name
from monitor import ECHO_INTERVAL_SECONDS

EVENT_LINE = re.compile(r"^(\S+) event=(\w+) group=\S+ member=(\S+)", re.MULTILINE)
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
# A probe that was sent this long before an interval still counts as a delay within it.
MAX_PROBE_SECONDS = 1


def compute_quantile(values, fraction):
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(fraction * len(ordered)))] if ordered else math.nan


def format_quantiles(values, digit_count):
    """Formats the median, the 90th percentile and the maximum."""
    return "; ".join(f"{compute_quantile(values, fraction):,.{digit_count}f}" for fraction in (0.5, 0.9, 1))


class Recording:
    """The output of one machine's monitor command."""

    def __init__(self, file):
        self.data = json.loads(file.read_text())
        self.host, self.names = self.data["host"], self.data["names"]
        self.clock_offset = self.data["clock_offset_seconds"] or 0
        self.cpu_times = [sample_time - self.clock_offset for sample_time, _ in self.data["cpu"]]
        first_time = self.data["at"] - self.clock_offset
        echoes = [
            (first_time + step * ECHO_INTERVAL_SECONDS, durations[0] / 1000 if durations else MAX_PROBE_SECONDS)
            for step, durations in enumerate(self.data["echo_ms"])
        ]
        syncs = [(start_time - self.clock_offset, millis / 1000) for start_time, millis in self.data["sync_ms"]]
        self.probes = {"network": echoes, "disk": syncs}

    def count_cpu_ticks(self, start_time, end_time):
        """Returns the ticks by state, between the nearest samples outside the interval."""
        samples = self.data["cpu"]
        before = samples[max(0, bisect_right(self.cpu_times, start_time) - 1)][1]
        after = samples[min(len(samples) - 1, bisect_left(self.cpu_times, end_time))][1]
        return {state: last - first for state, first, last in zip(CPU_STATES, before, after)}

    def compute_steal_share(self, start_time, end_time):
        ticks = self.count_cpu_ticks(start_time, end_time)
        return ticks["steal"] / max(1, sum(ticks.values()))

    def find_probe_delay(self, kind, start_time, end_time):
        """Returns the longest part of the interval for which one bare probe of this kind was outstanding."""
        probes = self.probes[kind]
        nearby = probes[bisect_left(probes, (start_time - MAX_PROBE_SECONDS,)) : bisect_left(probes, (end_time,))]
        return max([0, *(min(end_time, time + seconds) - max(start_time, time) for time, seconds in nearby)])


class Run:
    """The recordings in one directory, and the logs of their machines, which may cover other runs too."""

    def __init__(self, directory, log_directory):
        self.directory = directory
        self.recordings = {recording.host: recording for recording in map(Recording, directory.glob("*.monitor.json"))}
        self.servers = [recording for recording in self.recordings.values() if recording.names]
        self.generators = [recording for recording in self.recordings.values() if not recording.names]
        self.servers_by_name = {name: server for server in self.servers for name in server.names}
        self.start_time = self.servers[0].data["at"]
        self.end_time = self.servers[0].cpu_times[-1]
        self.events_by_name = defaultdict(list)  # Sorted (time, kind), of each process and of the script's actions on it
        for server in self.servers:
            self.read_logs(server, log_directory / server.host)
        self.members_by_group, self.elections_by_group = defaultdict(list), defaultdict(list)
        for name in self.servers_by_name:
            self.events_by_name[name].sort()
            if (group := parse_name(name)[1]) is not None:
                self.members_by_group[group].append(name)
                elections = [(time, name) for time, kind in self.events_by_name[name] if kind == "BECAME_LEADER"]
                self.elections_by_group[group] = sorted(self.elections_by_group[group] + elections)

    def read_logs(self, server, directory):
        for name in server.names:
            for time, kind, member in EVENT_LINE.findall((directory / f"{name}.log").read_text()):
                if member == name:
                    self.events_by_name[name].append((datetime.fromisoformat(time).timestamp() - server.clock_offset, kind))
        for time, action, *names in map(str.split, (directory / "actions.log").read_text().splitlines()):
            if names and names[0] in server.names:
                self.events_by_name[names[0]].append((float(time) - server.clock_offset, action))

    def find_election(self, group, time):
        """Returns the time and the winner of the group's last election before time."""
        elections = self.elections_by_group[group]
        return elections[max(0, bisect_left(elections, (time,)) - 1)]
