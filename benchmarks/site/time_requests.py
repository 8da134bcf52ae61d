"""The clients' latencies beside those of a bare group, and the causes of the slowest 1% of the writes."""

import json
import math
import subprocess
from bisect import bisect_left
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from itertools import chain
from statistics import fmean

from recording import compute_quantile, format_quantiles
from time_machines import sum_metrics

MERGE_PROCESS_COUNT = 4
NEW_LEADER_SECONDS = 5
HIGH_STEAL_SHARE = 0.1
NEIGHBOR_SECONDS = 0.015
MAX_CLASSIFIED_COUNT = 10_000
# The same rules are applied to the interval this much earlier, which shows how often they match without a slow write.
CONTROL_SHIFT_SECONDS = 2.5
ELECTION = "an election in its group"
GENERATOR_MACHINE = "a bare probe was as late on the generator's machine"
LEADER_MACHINE = "the same on the leader's machine"
FOLLOWER_MACHINES = "the same on the machines or disks of a quorum"
GENERATOR = "the generator's writes to all groups were slow"
LEADER_STEAL = "over 10% steal on the leader's machine"
NEW_LEADER = "a leader's first 5 s"
UNEXPLAINED = "none of those"
# A write gets the first cause that matches.
CAUSES = [ELECTION, GENERATOR_MACHINE, LEADER_MACHINE, FOLLOWER_MACHINES, GENERATOR, LEADER_STEAL, NEW_LEADER, UNEXPLAINED]


def run_merge(launcher, *arguments):
    """Exit code 1 means a violation, which the report counts."""
    result = subprocess.run([launcher, "merge", "--json", *arguments], stdout=subprocess.PIPE, text=True)
    if result.returncode > 1:
        raise SystemExit(f"merge exited with {result.returncode} for {arguments[-1]}")
    return json.loads(result.stdout)


def read_writes(run, launcher, file):
    """Returns (start time, milliseconds, group) of the writes that were due during the recording, in that order."""
    timeline_file, generator = file.with_suffix(".csv"), run.recordings[file.stem]
    if not timeline_file.exists():
        run_merge(launcher, "--timeline", timeline_file, file)
    rows = (line.split(",") for line in timeline_file.read_text().splitlines()[1:])
    writes = ((int(start) / 1000 - generator.clock_offset, float(millis), int(group)) for group, start, millis in rows)
    return sorted(write for write in writes if write[0] < run.end_time)


def classify_write(run, generator, generator_writes, start_time, seconds, group):
    """Blames machines if their bare probes were outstanding for half of the write's duration together."""
    end_time = start_time + seconds
    election_time, leader = run.find_election(group, end_time)
    if election_time >= start_time - seconds:
        return ELECTION

    def find_delay(name, kind):
        return run.servers_by_name[name].find_probe_delay(kind, start_time, end_time)

    followers = [name for name in run.members_by_group[group] if name != leader]
    follower_delays = sorted(max(find_delay(name, "network"), find_delay(name, "disk")) for name in followers)
    delays = {
        GENERATOR_MACHINE: run.recordings[generator].find_probe_delay("network", start_time, end_time),
        LEADER_MACHINE: find_delay(leader, "network"),
        FOLLOWER_MACHINES: follower_delays[len(followers) // 2 - 1],
    }
    if sum(delays.values()) >= seconds / 2:
        return max(delays, key=delays.get)
    first, last = (bisect_left(generator_writes, (start_time + side * NEIGHBOR_SECONDS,)) for side in (-1, 1))
    if compute_quantile([millis for _, millis, other in generator_writes[first:last] if other != group], 0.5) >= 500 * seconds:
        return GENERATOR
    if run.servers_by_name[leader].compute_steal_share(start_time, end_time) > HIGH_STEAL_SHARE:
        return LEADER_STEAL
    return NEW_LEADER if start_time - election_time < NEW_LEADER_SECONDS else UNEXPLAINED


def describe_slowest_writes(run, writes_by_generator, threshold_millis):
    """Classifies an even sample. A failed write has no duration, and is left out."""
    slowest = [
        (generator, *write)
        for generator, writes in writes_by_generator.items()
        for write in writes
        if threshold_millis <= write[1] < math.inf
    ]
    counts, control_counts = Counter(), Counter()
    for generator, start_time, millis, group in slowest[:: 1 + len(slowest) // MAX_CLASSIFIED_COUNT]:
        shift = CONTROL_SHIFT_SECONDS if start_time - CONTROL_SHIFT_SECONDS > run.start_time else -CONTROL_SHIFT_SECONDS
        for counter, time in ((counts, start_time), (control_counts, start_time - shift)):
            counter[classify_write(run, generator, writes_by_generator[generator], time, millis / 1000, group)] += 1
    percent = 100 / max(1, counts.total())
    return {
        f"Slowest 1% of writes, % (2.5 s earlier): {cause}": f"{percent * counts[cause]:.0f} ({percent * control_counts[cause]:.0f})"
        for cause in CAUSES
    }


def format_latencies(millis):
    return f"{compute_quantile(millis, 0.5):,.1f}; {compute_quantile(millis, 0.99):,.0f}"


def list_bare_requests(run, is_write):
    """Returns the total and the leader's milliseconds. A lost request is infinitely slow."""
    requests = (request for generator in run.generators for request in generator.data["bare_requests"])
    return [tuple(request[2:]) or (math.inf, math.inf) for request in requests if request[0] == is_write]


def compute_finite_mean(values):
    return fmean([value for value in values if value < math.inf] or [math.nan])


def describe_bare_group(run):
    writes = list_bare_requests(run, True)
    total_millis, leader_millis = (compute_finite_mean(values) for values in zip(*writes))
    sync_millis = compute_finite_mean(millis for server in run.servers for _, millis in server.data["sync_ms"])
    return {
        "Bare write p50; p99, ms": format_latencies([total for total, _ in writes]),
        "Bare read p50; p99, ms": format_latencies([total for total, _ in list_bare_requests(run, False)]),
        "Mean bare write, ms: outside the leader; in it; a sync": f"{total_millis - leader_millis:.1f}; {leader_millis:.1f}; {sync_millis:.1f}",
    }


def format_tails(millis_lists):
    return format_quantiles([compute_quantile(millis, 0.99) for millis in millis_lists], 0)


def describe_requests(run, launcher):
    files = sorted(run.directory.glob("*.measurements"))
    if not files:
        return {}
    report = run_merge(launcher, *files)
    with ThreadPoolExecutor(MERGE_PROCESS_COUNT) as executor:
        writes_by_generator = dict(executor.map(lambda file: (file.stem, read_writes(run, launcher, file)), files))
    millis_by_group = defaultdict(list)
    for _, write_millis, group in chain.from_iterable(writes_by_generator.values()):
        millis_by_group[group].append(write_millis)
    millis = sorted(chain.from_iterable(millis_by_group.values()))
    metrics = sum_metrics(run)
    leader_millis = 1000 * metrics["write_seconds_sum"] / metrics["write_seconds_count"]
    sync_millis = 1000 * metrics["sync_seconds_total"] / metrics["syncs_total"]
    return {
        "Writes/s; reads/s": f"{report['writes_per_second']:,.0f}; {report['reads_per_second']:,.0f}",
        "Checked; failed; violations": "{checked_operation_count:,}; {failed_request_count:,}; {violation_count}".format_map(report),
        "Write p50; p99, ms": format_latencies(millis),
        "Read p50; p99, ms": f"{float(report['read_p50_ms']):,.1f}; {float(report['read_p99_ms']):,.0f}",
        "Write p99 of the median, 90% and worst group, ms": format_tails(millis_by_group.values()),
        "The same by generator": format_tails([write[1] for write in writes] for writes in writes_by_generator.values()),
        "The generators' lag p50; p99, ms": "{scheduling_lag_p50_ms:.1f}; {scheduling_lag_p99_ms:.0f}".format_map(report),
        "Mean write, ms: outside the leader; in it; a sync": f"{compute_finite_mean(millis) - leader_millis:.1f}; {leader_millis:.1f}; {sync_millis:.1f}",
    } | describe_slowest_writes(run, writes_by_generator, compute_quantile(millis, 0.99))
