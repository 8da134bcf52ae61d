"""What the servers' vCPUs and RejoinDB's threads did, and what the servers themselves timed."""

from collections import Counter
from itertools import pairwise

from machine import parse_name
from recording import format_quantiles


def list_process_samples(run, end_time):
    """Yields the time and the sample. A machine's first one holds totals instead of growth."""
    for server in run.servers:
        for time, sample in server.data["processes"][1:]:
            if time - server.clock_offset <= end_time + 0.5:
                yield time - server.clock_offset, sample


def describe_cpus(run, end_time):
    ticks, process_ticks, other_ticks = Counter(), Counter(), Counter()
    for server in run.servers:
        ticks.update(server.count_cpu_ticks(run.start_time, end_time))
    for _, sample in list_process_samples(run, end_time):
        other_ticks.update(sample.get("other_ticks"))
        for process in sample["processes"]:
            process_ticks.update(dict(zip(("user", "system"), process["ticks"])))
    busy_ticks = ticks.total() - ticks["idle"] - ticks["iowait"] - ticks["steal"]
    shares = {
        "RejoinDB computes": process_ticks["user"],
        "RejoinDB is in the kernel": process_ticks["system"],
        "other processes and the kernel": busy_ticks - process_ticks.total(),
        **{f"of that, {label}": count for label, count in sorted(other_ticks.items())},
        "idle with disk I/O outstanding": ticks["iowait"],
        "steal": ticks["steal"],
        "idle": ticks["idle"],
    }
    steal_shares = [100 * server.compute_steal_share(run.start_time, end_time) for server in run.servers]
    return {f"Servers' vCPUs, %: {label}": f"{100 * count / ticks.total():.0f}" for label, count in shares.items()} | {
        "Steal of the median, 90% and worst server, %": format_quantiles(steal_shares, 0)
    }


def describe_threads(run, end_time):
    run_micros, queue_micros = Counter(), Counter()
    for time, sample in list_process_samples(run, end_time):
        for process in sample["processes"]:
            group = parse_name(process["label"])[1]
            is_leader = group is not None and run.find_election(group, time)[1] == process["label"]
            for name, (running, queued, _) in process["threads"].items():
                label = f"{name} of {'leaders' if is_leader else 'followers'}" if name == "core" else name
                label = label if name in ("core", "log-writer") else "others"
                run_micros[label] += running
                queue_micros[label] += queued
    micros = 1e6 * (end_time - run.start_time)
    return {
        f"Threads on a CPU; in a run queue: {label}": f"{run_micros[label] / micros:.1f}; {queue_micros[label] / micros:.1f}"
        for label in sorted(run_micros)
    }


def sum_metrics(run):
    """Returns the growth of each metric over all processes, without the intervals in which they restarted."""
    totals = Counter()
    for server in run.servers:
        for (_, before), (_, after) in pairwise(server.data["metrics"]):
            for name in before.keys() & after.keys():
                if before[name]["process_start_time_seconds"] == after[name]["process_start_time_seconds"]:
                    totals.update({key: value - before[name].get(key, 0) for key, value in after[name].items()})
    return totals
