"""Measures slot moves, a doubling and a skewed load, in a bundle of slice.py. See docs/benchmarking.md."""

import argparse
import json
import time
from pathlib import Path

import probe
from growth_report import print_report
from growth_run import RUN_TYPES
from slice_bundle import SCRIPTS


def execute_runs(options):
    needs_added_servers = options.added_servers or set(options.runs) != {"skew"}
    if (needs_added_servers and len(options.added_servers) != len(options.servers)) or options.groups < 3:
        raise SystemExit("expected as many --added-servers as the bundle has servers, and at least 3 groups")
    if options.at < time.time():
        raise SystemExit(f"--at must be after the present time, {time.time():.0f}, but is {options.at}")
    probe.start_responder((options.host, options.base_port))
    start_time = options.at
    for number, name in enumerate(options.runs, options.first_number):
        start_time = RUN_TYPES[name](options, f"{number:02}-{name}").execute(start_time)


parser = argparse.ArgumentParser(description=__doc__)
commands = parser.add_subparsers(required=True)
run = commands.add_parser("run", help="Execute this machine's share. Only --host may differ between machines.")
run.set_defaults(action=execute_runs)
run.add_argument("runs", nargs="+", choices=RUN_TYPES)
run.add_argument("--host", required=True, help="this machine")
run.add_argument("--added-servers", nargs="+", default=[], metavar="HOST", help="skew needs none")
run.add_argument("--at", type=float, required=True, help="the start, in seconds since the epoch")
run.add_argument("--work-directory", type=Path, required=True)
run.add_argument("--output-directory", type=Path, required=True)
run.add_argument("--load-options", default="", help="further options of `rejoindb bench`, separated by spaces")
for option, default, meaning in [
    ("--data-mib", 1024, "the size of the moving range"),
    ("--load-data", 45, "seconds in which to write that"),
    ("--move-interval", 60, "seconds from one move to the next"),
    ("--load-factor", 1, "the load during a move, in multiples of the site's peak per group"),
    ("--concurrency", 1024, "outstanding requests of each generator that saturates the cluster"),
    ("--phase", 60, "seconds before and after a rebalance; it has twice as many"),
    ("--first-number", 1, "the number of the first run"),
]:
    run.add_argument(option, type=int, default=default, metavar="N", help=f"{meaning} (default: {default})")
report = commands.add_parser("report", help="Print one line of JSON for each run. Exits with 1 if one is invalid.")
report.set_defaults(action=print_report)
report.add_argument("directories", nargs="+", type=Path)

options = parser.parse_args()
options.bundle = SCRIPTS.parent
if not (options.bundle / "slice.json").exists():
    raise SystemExit("run this command as BUNDLE/site/growth.py, after slice.py prepare")
vars(options).update(json.loads((options.bundle / "slice.json").read_text()))
options.action(options)
