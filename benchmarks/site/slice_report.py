"""Merges the files that the machines of a slice wrote into one report for each run."""

import json
import math
import subprocess
import tempfile
from collections import Counter, defaultdict
from pathlib import Path
from statistics import median

from machine import parse_name
from slice_faults import describe_faults, format_latency, read_faults, read_timeline
from slice_run import format_time
from summarize import describe_values

SIGNALS = ("SIGTERM", "SIGKILL")
# `rejoindb merge --event` looks 1 s to either side.
WINDOW_SECONDS = 2
CONTROL_DISTANCE_SECONDS = 5
REPLICA_FIELDS = ["cores", "memory_mib", "socket_count", "thread_count"]

COLUMNS = {
    "Write p50, p99": ["load.write_p50_ms", "load.write_p99_ms"],
    "Worst group's p99": ["load.worst_group_write_p99_ms"],
    "Read p99": ["load.read_p99_ms"],
    "Stall": ["load.longest_write_stall_ms"],
    "Slowest write at a leader change: median, worst": ["slowest.all.write_median_ms", "slowest.all.write_max_ms"],
    "Elsewhere: median": ["slowest.control.write_median_ms"],
    "Changes per group": ["leader_changes_per_group"],
    "Most leaders on a machine": ["max_leaders_per_machine.after"],
    "Probe p99: median, worst machine": ["server_noise.p99_ms.median", "server_noise.p99_ms.max"],
    "Failed": ["load.failed_request_count"],
    "Violations": ["load.violation_count"],
}
FAULT_COLUMNS = {
    "Fault": ["fault"],
    "At the": ["role"],
    "Group": ["group"],
    "Write p99 without faults": ["steady_p99_ms"],
    "From 5 s into the fault": ["p99_ms"],
    "Slowest write": ["max_ms"],
    "Seconds to a new leader": ["election_seconds"],
}


def list_records(results, field):
    """Returns the records of all hosts in order, with their times on the first server's clock."""
    return sorted(
        (time - result.get("clock_offset_seconds", 0), *details)
        for result in results
        for time, *details in result.get(field, [])
    )


def find_leader_changes(elections, actions, start_time):
    """A change's cause is the signal that the previous leader got during its term, or else "other"."""
    changes, last_elections = [], {}
    for time, name in elections:
        group = parse_name(name)[1]
        previous_time, previous_name = last_elections.get(group, (0, None))
        last_elections[group] = time, name
        signals = [
            action
            for action_time, action, target in actions
            if action in SIGNALS and target == previous_name and previous_time < action_time < time
        ]
        if time >= start_time:
            changes.append({"group": group, "time": time, "leader": name, "cause": (signals or ["other"])[0]})
    return changes


def list_control_windows(changes, group_count, start_time, end_time):
    """Returns windows without a leader change. Their slowest requests are the background."""
    return [
        {"group": group, "time": time}
        for group in range(group_count)
        for time in range(math.ceil(start_time) + WINDOW_SECONDS, int(end_time), CONTROL_DISTANCE_SECONDS)
        if all(change["group"] != group or abs(change["time"] - time) > CONTROL_DISTANCE_SECONDS for change in changes)
    ]


def list_overlapping_restarts(actions):
    stopped_names, errors = defaultdict(set), []
    for _, action, name in actions:
        names = stopped_names[parse_name(name)[1]]
        if action in SIGNALS and parse_name(name)[1] is not None:
            errors += [f"{name} was stopped before {other} was ready" for other in names]
            names.add(name)
        elif action in ("ready", "seen-ready"):  # By its own machine's poll, or by that of the next member
            names.discard(name)
    return errors


def count_max_leaders(results, elections, time):
    hosts = {name: result["host"] for result in results for _, name in result.get("elections", [])}
    leaders = {parse_name(name)[1]: hosts[name] for election_time, name in elections if election_time < time}
    return max(Counter(leaders.values()).values(), default=0)


def merge_measurements(options, label, files, results, windows):
    """Returns the report of `rejoindb merge` and its timeline, and adds its slowest requests to windows."""
    offsets = {result["host"]: result.get("clock_offset_seconds", 0) * 1000 for result in results}
    command = [options.bundle / "tool/rejoindb", "merge", "--json", *files]
    command.append("--clock-offsets=" + ",".join(str(offsets.get(file.stem, 0)) for file in files))
    command += [f"--event={window['group']}@{format_time(window['time'])}" for window in windows]
    if options.plot_directory:
        options.plot_directory.mkdir(parents=True, exist_ok=True)
        command += ["--title", label, "--plot", options.plot_directory / f"{label}.svg"]
    with tempfile.TemporaryDirectory() as temporary_directory:
        timeline_file = Path(options.plot_directory or temporary_directory, f"{label}.csv")
        load = json.loads(subprocess.run([*command, "--timeline", timeline_file], stdout=subprocess.PIPE).stdout or "{}")
        writes = read_timeline(timeline_file) if load and options.faults else defaultdict(list)
    for window, event in zip(windows, load.pop("events", [])):
        window.update(write_max_ms=event["write_max_ms"], read_max_ms=event["read_max_ms"])
    return load, writes


def describe_windows(windows):
    windows = [window for window in windows if "write_max_ms" in window]
    summary = {"count": len(windows)}
    for kind in ("write", "read") if windows else ():
        latencies = [float(window[f"{kind}_max_ms"]) for window in windows]
        for name, value in (("median", median(latencies)), ("max", max(latencies))):
            summary[f"{kind}_{name}_ms"] = format_latency(value)
    return summary


def describe_noise(results, hosts):
    samples = [result["noise"] for result in results if result["host"] in hosts and "noise" in result]
    return {field: describe_values(sample[field] for sample in samples) for field in (samples[0] if samples else [])}


def summarize_run(options, label, files):
    results = [json.loads(file.read_text()) for file in files if file.suffix == ".json"]
    measurement_files = [file for file in files if file.suffix == ".measurements"]
    expected_names = {f"{host}.json" for host in options.servers + options.generators}
    expected_names |= {f"{host}.measurements" for host in options.generators}
    errors = [f"{name} is missing" for name in sorted(expected_names - {file.name for file in files})]
    errors += [f"{result['host']}: {error}" for result in results for error in result["errors"]]
    if not results or not measurement_files:
        return {"run": label, "errors": errors}

    start_time, end_time = results[0]["start_time"], results[0]["end_time"]
    elections, actions = list_records(results, "elections"), list_records(results, "actions")
    errors += list_overlapping_restarts(actions)
    changes = find_leader_changes(elections, actions, start_time)
    controls = list_control_windows(changes, options.groups, start_time, end_time)
    windows = [change for change in changes if change["time"] < end_time] + controls
    load, writes = merge_measurements(options, label, measurement_files, results, windows)
    if load.get("violation_count") != 0:
        errors.append(f"violation_count is {load.get('violation_count')}, expected 0")
    ready_times = [time for time, action, _ in actions if action == "ready"]
    replicas = [replica for result in results for replica in result.get("replicas", [])]
    faults = read_faults(options.faults, options.servers) if options.faults else []
    faults = [fault for fault in faults if start_time <= fault.start_time < end_time]
    names_by_host = {
        result["host"]: {name for _, action, name in result.get("actions", []) if action == "start"} for result in results
    }
    windows_by_kind = {"all": changes, "control": controls}
    for change in changes:
        windows_by_kind.setdefault(change["cause"], []).append(change)
    return {
        "run": label,
        "errors": errors,
        "set_up_seconds": round(max(result.get("set_up_seconds", 0) for result in results), 1),
        "restart_count": len(ready_times),
        "roll_seconds": round(max(ready_times, default=start_time) - start_time, 1),
        "leader_changes_per_group": round(len(changes) / options.groups, 2),
        "max_leaders_per_machine": {
            "before": count_max_leaders(results, elections, start_time),
            "after": count_max_leaders(results, elections, math.inf),
        },
        "slowest": {kind: describe_windows(members) for kind, members in windows_by_kind.items()},
        "server_noise": describe_noise(results, options.servers),
        "generator_noise": describe_noise(results, options.generators),
        "clock_offset_ms": describe_values(abs(result.get("clock_offset_seconds", 0)) * 1000 for result in results),
        "replica": {field: describe_values(replica[field] for replica in replicas) for field in REPLICA_FIELDS},
        "load": load,
        "leader_changes": changes,
        "faults": describe_faults(faults, names_by_host, elections, writes),
    }


def format_field(report, path):
    value = report
    for key in path.split("."):
        value = (value or {}).get(key)
    if isinstance(value, float):
        return f"{value:,.0f}" if value >= 10 else f"{value:.2g}"
    return "-" if value is None else str(value)


def format_table(columns, labeled_records):
    rows = [["Run", *columns], ["---"] * (1 + len(columns))]
    for label, record in labeled_records:
        rows.append([label, *("; ".join(format_field(record, path) for path in paths) for paths in columns.values())])
    return "".join(f"| {' | '.join(row)} |\n" for row in rows)


def format_reports(reports):
    runs = [(report["run"] + (" (invalid)" if report["errors"] else ""), report) for report in reports]
    tables = [format_table(COLUMNS, runs)]
    if faults := [(label, fault) for label, report in runs for fault in report.get("faults", [])]:
        tables.append(format_table(FAULT_COLUMNS, faults))
    errors = [f"{report['run']}: {error}" for report in reports for error in report["errors"]]
    return "\n".join([*tables, "Times are in ms.", *errors])


def print_report(options):
    files_by_run = defaultdict(dict)
    for directory in options.directories:
        for file in directory.rglob("[0-9][0-9]*-*/*"):
            if file.suffix in (".json", ".measurements"):
                other = files_by_run[file.parent.name].setdefault(file.name, file)
                if other.read_bytes() != file.read_bytes():
                    raise SystemExit(f"{file} and {other} are from different runs of one name")
    if not files_by_run:
        raise SystemExit("the directories hold no result of a run")
    reports = [summarize_run(options, label, list(files.values())) for label, files in sorted(files_by_run.items())]
    print(json.dumps(reports, indent=1) if options.json else format_reports(reports))
    if any(report["errors"] for report in reports):
        raise SystemExit(1)
