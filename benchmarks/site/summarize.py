"""Summarizes the files that the machines of a site test wrote. See docs/scale.md."""

import argparse
import json
from collections import Counter
from datetime import datetime
from pathlib import Path
from statistics import fmean, median

PROCESS_FIELDS = ["cores", "memory_mib", "thread_count", "socket_count", "gossip_bytes_per_second"]
CHECK_FIELDS = ["checked_operation_count", "read_back_key_count", "violation_count"]


def read_reports(files):
    """Returns every JSON document in files; a file may hold several."""
    decoder, reports = json.JSONDecoder(), []
    for file in files:
        text = file.read_text().strip()
        while text:
            report, end = decoder.raw_decode(text)
            reports.append(report)
            text = text[end:].lstrip()
    return reports


def describe_values(values):
    values = list(values) or [0]
    return {"mean": round(fmean(values), 3), "median": round(median(values), 3), "max": round(max(values), 3)}


def summarize_usage(options):
    machines = read_reports(options.files)
    processes = [process for machine in machines for process in machine["processes"]]
    replicas = [process for process in processes if not process["is_witness"]]
    kinds = {
        "replica": replicas,
        "leader": [process for process in replicas if process["is_leader"]],
        "witness": [process for process in processes if process["is_witness"]],
    }
    return {
        "machine_count": len(machines),
        "process_count": len(processes),
        "core_count": sum(machine["core_count"] for machine in machines),
        "busy_cores": round(sum(machine["busy_cores"] for machine in machines), 1),
        "process_cores": round(sum(process["cores"] for process in processes), 1),
        "utilization": describe_values(machine["busy_cores"] / machine["core_count"] for machine in machines),
        "volume_gb": round(sum(machine["volume_bytes"] for machine in machines) / 1e9, 1),
        **{
            kind: {field: describe_values(process[field] for process in members) for field in PROCESS_FIELDS}
            for kind, members in kinds.items()
        },
    }


def summarize_floor(options):
    floors = read_reports(options.files)
    return {
        f"{field}.{quantile}": describe_values(floor[field][quantile] for floor in floors)
        for field in floors[0]
        for quantile in ("p50", "p99")
    }


def summarize_checks(options):
    reports = read_reports(options.files)
    return {"history_count": len(reports), **{field: sum(report[field] for report in reports) for field in CHECK_FIELDS}}


def summarize_actions(options):
    """Covers the actions from --at until --until."""
    lines = [line.split() for file in options.files for line in file.read_text().splitlines()]
    lines = [line for line in lines if options.at <= float(line[0]) < options.until]
    return {
        "action_counts": Counter(line[1] for line in lines),
        "last_action_seconds": round(max(float(line[0]) for line in lines) - options.at, 1),
        "start_to_ready_seconds": describe_values(float(line[3]) for line in lines if line[1] == "ready"),
    }


def summarize_recovery(options):
    """Takes `status --json` from before and after an event, and `merge --json` of its load."""
    before, after, load = read_reports(options.files)
    previous_terms = {group["id"]: group["term"] for group in before["groups"]}
    serving = [group for group in after["groups"] if group["available"]]
    hosts = {
        member["name"]: member["address"].rpartition(":")[0] for group in after["groups"] for member in group["members"]
    }
    leader_counts = Counter(hosts[group["leader"]] for group in serving)
    stalls = [load["groups"][group["id"]] for group in serving]
    return {
        "serving_group_count": len(serving),
        "waiting_groups": {group["id"]: group["waiting_for"] for group in after["groups"] if not group["available"]},
        "group_counts_by_new_term_count": Counter(group["term"] - previous_terms[group["id"]] for group in serving),
        "machine_counts_by_leader_count": Counter(leader_counts[host] for host in set(hosts.values())),
        "stall_ms": describe_values(group["longest_write_stall_ms"] for group in stalls),
        "stall_end_seconds": describe_values(
            datetime.fromisoformat(group["longest_write_stall_end_time"]).timestamp() - options.at for group in stalls
        ),
    }


SUMMARIES = {
    "usage": summarize_usage,
    "floor": summarize_floor,
    "checks": summarize_checks,
    "actions": summarize_actions,
    "recovery": summarize_recovery,
}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("summary", choices=SUMMARIES)
    parser.add_argument("files", nargs="+", type=Path)
    parser.add_argument("--at", type=float, default=0, help="the event's start, in seconds since the epoch")
    parser.add_argument("--until", type=float, default=float("inf"), help="actions: the event's end")
    arguments = parser.parse_args()
    print(json.dumps(SUMMARIES[arguments.summary](arguments)))
