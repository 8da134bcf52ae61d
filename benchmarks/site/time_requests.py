"""The clients' latencies beside those of a bare group, and the causes of the slowest 1% of the writes."""

import json
import math
import subprocess
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from statistics import fmean

from recording import compute_quantile
from time_machines import sum_metrics

MERGE_PROCESS_COUNT = 4
NEW_LEADER_SECONDS = 5
# The same rules are applied to the interval this much earlier, which shows how often they match by chance.
CONTROL_SHIFT_SECONDS = 2.5
ELECTION = "an election in its group"
GENERATOR_MACHINE = "a bare probe was as late on the generator's machine"
LEADER_MACHINE = "the same on the leader's machine"
FOLLOWER_MACHINES = "the same on the machines or disks of a quorum"
NEW_LEADER = "otherwise, a leader's first 5 s"
UNEXPLAINED = "none of those"
CAUSES = [ELECTION, GENERATOR_MACHINE, LEADER_MACHINE, FOLLOWER_MACHINES, NEW_LEADER, UNEXPLAINED]


def run_merge(launcher, *arguments):
    """Exit code 1 means a violation, which the report counts."""
    result = subprocess.run([launcher, "merge", "--json", *arguments], stdout=subprocess.PIPE, text=True)
    if result.returncode > 1:
        raise SystemExit(f"merge exited with {result.returncode} for {arguments[-1]}")
    return json.loads(result.stdout)


def read_writes(run, launcher, file):
    """Returns (milliseconds, start time, group, generator) for each write that was due during the recording."""
    timeline_file, generator = file.with_suffix(".csv"), run.recordings[file.stem]
    if not timeline_file.exists():
        run_merge(launcher, "--timeline", timeline_file, file)
    rows = (line.split(",") for line in timeline_file.read_text().splitlines()[1:])
    writes = ((float(millis), int(start) / 1000 - generator.clock_offset, int(group), generator.host) for group, start, millis in rows)
    return [write for write in writes if write[1] < run.end_time]


def classify_write(run, start_time, seconds, group, generator):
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
    return NEW_LEADER if start_time - election_time < NEW_LEADER_SECONDS else UNEXPLAINED


def describe_slowest_writes(run, writes, threshold_millis):
    """A failed write has no duration, and is left out."""
    slowest = [write for write in writes if threshold_millis <= write[0] < math.inf]
    counts, control_counts, steal_shares = Counter(), Counter(), []
    for millis, start_time, group, generator in slowest:
        counts[classify_write(run, start_time, millis / 1000, group, generator)] += 1
        shift = CONTROL_SHIFT_SECONDS if start_time - CONTROL_SHIFT_SECONDS > run.start_time else -CONTROL_SHIFT_SECONDS
        control_counts[classify_write(run, start_time - shift, millis / 1000, group, generator)] += 1
        leader = run.servers_by_name[run.find_election(group, start_time)[1]]
        steal_shares.append(leader.compute_steal_share(start_time, start_time + millis / 1000))
    if not slowest:
        return {}
    rows = {
        f"Slowest 1% of writes, % (by chance): {cause}": f"{100 * counts[cause] / len(slowest):.0f} ({100 * control_counts[cause] / len(slowest):.0f})"
        for cause in CAUSES
    }
    return rows | {"Steal on the leader's machine during those writes, %": f"{100 * fmean(steal_shares):.0f}"}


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


def format_spread(writes, key_index):
    millis_by_key = defaultdict(list)
    for write in writes:
        millis_by_key[write[key_index]].append(write[0])
    tails = [compute_quantile(millis, 0.99) for millis in millis_by_key.values()]
    return "; ".join(f"{compute_quantile(tails, fraction):,.0f}" for fraction in (0.5, 0.9, 1))


def describe_requests(run, launcher):
    files = sorted(run.directory.glob("*.measurements"))
    if not files:
        return {}
    report = run_merge(launcher, *files)
    with ThreadPoolExecutor(MERGE_PROCESS_COUNT) as executor:
        writes = [write for part in executor.map(lambda file: read_writes(run, launcher, file), files) for write in part]
    millis = sorted(write[0] for write in writes)
    metrics = sum_metrics(run)
    leader_millis = 1000 * metrics["write_seconds_sum"] / metrics["write_seconds_count"]
    sync_millis = 1000 * metrics["sync_seconds_total"] / metrics["syncs_total"]
    return {
        "Writes/s; reads/s": f"{report['writes_per_second']:,.0f}; {report['reads_per_second']:,.0f}",
        "Checked; failed; violations": "{checked_operation_count:,}; {failed_request_count:,}; {violation_count}".format_map(report),
        "Write p50; p99, ms": format_latencies(millis),
        "Read p50; p99, ms": f"{float(report['read_p50_ms']):,.1f}; {float(report['read_p99_ms']):,.0f}",
        "Write p99 of the median, 90% and worst group, ms": format_spread(writes, 2),
        "The same by generator": format_spread(writes, 3),
        "The generators' lag p50; p99, ms": "{scheduling_lag_p50_ms:.1f}; {scheduling_lag_p99_ms:.0f}".format_map(report),
        "Mean write, ms: outside the leader; in it; a sync": f"{compute_finite_mean(millis) - leader_millis:.1f}; {leader_millis:.1f}; {sync_millis:.1f}",
    } | describe_slowest_writes(run, writes, compute_quantile(millis, 0.99))
