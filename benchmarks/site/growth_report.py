"""Merges the files of all machines into one report for each growth run."""

import json
import re
from collections import defaultdict
from types import SimpleNamespace

from growth_run import MOVING_KEYS, SOURCE_KEYS, TARGET_KEYS
from slice_faults import compute_percentile
from slice_report import merge_measurements

PROGRESS_LINE = re.compile(r"([\d,]+) writes, ([\d,]+) reads, [\d,]+ failed")
PROGRESS_INTERVAL_SECONDS = 5


def describe_moves(result, writes, switches):
    def compute_p99(group, start_time, end_time):
        return compute_percentile([latency for time, latency in writes[group] if start_time <= time < end_time], 99)

    def describe_span(start_time, end_time):
        return {
            "source_p99_ms": compute_p99(SOURCE_KEYS, start_time, end_time),
            "target_p99_ms": compute_p99(TARGET_KEYS, start_time, end_time),
        }

    moves = []
    for index, (move, switch) in enumerate(zip(result["moves"], switches)):
        span = describe_span(move["start_time"], move["end_time"])
        if index % 2 == 1:
            span = dict(zip(span, reversed(span.values())))
        span["copy_mib_per_second"] = round(result["data_mib"] / (move["switch_time"] - move["start_time"]), 1)
        span["drop_seconds"] = round(move["end_time"] - move["switch_time"], 1)
        moves.append(span | {"switch_write_max_ms": switch.get("write_max_ms"), "switch_read_max_ms": switch.get("read_max_ms")})
    return {"steady": describe_span(result["start_time"], result["moves"][0]["start_time"]), "moves": moves}


def describe_throughput(result, log_files):
    line_count = result["phase_seconds"] // PROGRESS_INTERVAL_SECONDS
    rates = defaultdict(int)
    for file in log_files:
        totals = [sum(int(count.replace(",", "")) for count in line) for line in PROGRESS_LINE.findall(file.read_text())]
        for index in range(1, min(len(totals), 4 * line_count - 1)):
            rates[index] += (totals[index] - totals[index - 1]) // PROGRESS_INTERVAL_SECONDS
    before = sum(rates[index] for index in range(1, line_count)) // (line_count - 1)
    after = sum(rates[index] for index in range(3 * line_count, 4 * line_count - 1)) // (line_count - 1)
    return {
        "requests_per_second_before": before,
        "requests_per_second_after": after,
        "change_seconds": round(result["rebalanced_time"] - result["start_time"] - result["phase_seconds"], 1),
        "requests_per_second": list(rates.values()),
    }


def describe_run(options, label, files):
    results = {file.stem: json.loads(file.read_text()) for file in files}
    generator_files = [file for file in files if file.stem in options.generators]
    result = results[options.generators[0]]
    switches = [{"group": MOVING_KEYS, "time": move["switch_time"]} for move in result.get("moves", [])]
    merge_options = SimpleNamespace(bundle=options.bundle, plot_directory=None, faults=bool(switches))
    measurement_files = [file.with_suffix(".measurements") for file in generator_files]
    load, writes = merge_measurements(merge_options, label, measurement_files, results.values(), switches)
    report = {"run": label, "errors": [f"{host}: {error}" for host in results for error in results[host]["errors"]]}
    if len(results) != len(options.servers + result["added_servers"] + options.generators):
        report["errors"].append(f"only {sorted(results)} have a result")
    report |= {field: load.get(field) for field in ("failed_request_count", "violation_count", "write_max_ms")}
    if switches:
        report |= describe_moves(result, writes, switches)
    if "rebalanced_time" in result:
        if result["rebalanced_time"] > result["end_time"] - result["phase_seconds"]:
            report["errors"].append("the rebalance had not ended when the last phase began")
        report |= describe_throughput(result, [file.parent / file.stem / "load.log" for file in generator_files])
    return report


def print_report(options):
    files_by_run = defaultdict(list)
    for directory in options.directories:
        for file in directory.rglob("[0-9][0-9]-*/*.json"):
            files_by_run[file.parent.name].append(file)
    reports = [describe_run(options, label, files) for label, files in sorted(files_by_run.items())]
    print(*map(json.dumps, reports), sep="\n")
    if not reports or any(report["errors"] or report["violation_count"] != 0 for report in reports):
        raise SystemExit(1)
