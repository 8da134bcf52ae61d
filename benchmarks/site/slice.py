"""Rolls builds of RejoinDB, etcd and MongoDB in turn on a slice of a site. See docs/benchmarking.md."""

import argparse
import json
import re
from pathlib import Path
from typing import NamedTuple

from slice_bundle import SCRIPTS, install_bundle, prepare_bundle
from slice_report import print_report
from slice_run import execute_runs
from systems import PEERS, STOCK_CLIENTS

VARIANTS = {"steady", "kill", "random", "orders", "tls", "half", "data", "one-client", *STOCK_CLIENTS}


class Run(NamedTuple):
    name: str
    system: str
    variants: set[str]


def parse_run(text):
    system, *variants = text.split("+")
    if not system or not VARIANTS.issuperset(variants):
        raise argparse.ArgumentTypeError(f"expected SYSTEM[+VARIANT]... with {sorted(VARIANTS)}, but got {text}")
    if {"steady", "one-client"} & set(variants) and {"kill", "random"} & set(variants):
        raise argparse.ArgumentTypeError(f"{text}: steady and one-client exclude kill and random")
    for client in STOCK_CLIENTS & set(variants):
        # After SIGKILL these libraries resend writes, which the checker would report.
        if excluded := ({"kill", "orders", "tls", *STOCK_CLIENTS} - {client}) & set(variants):
            raise argparse.ArgumentTypeError(f"{text}: {client} excludes {sorted(excluded)}")
    if {"data", "orders"}.issubset(variants):
        raise argparse.ArgumentTypeError(f"{text}: data excludes orders")
    return Run(text, system, set(variants))


def parse_build(text):
    name, _, directory = text.partition("=")
    if not re.fullmatch(r"\w[\w.-]*", name) or name in PEERS or not directory or not Path(directory, "rejoindb").is_file():
        raise argparse.ArgumentTypeError(f"expected NAME=DIRECTORY with a rejoindb launcher, but got {text}")
    return name, Path(directory)


def parse_positive_integer(text):
    if not text.isdecimal() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"expected a positive integer, but got {text}")
    return int(text)


def create_parser():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)

    def add_command(name, action, text, integer_options=()):
        command = commands.add_parser(name, help=text, description=text)
        command.set_defaults(action=action)
        for option, default, meaning in integer_options:
            meaning += f" (default: {default})"
            command.add_argument(option, type=parse_positive_integer, default=default, metavar="N", help=meaning)
        return command.add_argument

    add = add_command(
        "prepare",
        prepare_bundle,
        "Write a bundle, to be copied to every machine. The other commands run from its site/slice.py.",
        [
            ("--groups", 18, "replica groups"),
            ("--group-size", 5, "members of each group"),
            ("--base-port", 12000, "the probe's UDP port; each process takes three of the following ones"),
        ],
    )
    add("bundle", type=Path, help="a new directory")
    add("--servers", nargs="+", required=True, metavar="HOST")
    add("--generators", nargs="+", required=True, metavar="HOST")
    text = "a checkout or distribution; repeatable (default: rejoindb=this checkout)"
    add("--build", dest="builds", action="append", type=parse_build, metavar="NAME=DIRECTORY", help=text)
    add("--witnesses", type=int, default=1, metavar="N", help="of each RejoinDB group (default: 1)")
    add("--no-peers", action="store_true", help="omit the drivers of etcd, MongoDB and the stock clients")

    add_command("install", install_bundle, "Create the builds' AOT caches, once on each server.")

    add = add_command(
        "run",
        execute_runs,
        "Execute this machine's share of the runs. Only --host may differ between machines.",
        [
            ("--clients", 120, "on all generators together"),
            ("--set-up", 10, "seconds in which to start and initialize the groups"),
            ("--data-mib", 7680, "with +data: the data of group 0"),
            ("--load-data", 300, "with +data: seconds in which to write that"),
            ("--warm-up", 32, "seconds of load before the measurement"),
            ("--roll", 120, "measured seconds in which every member restarts"),
            ("--settle", 18, "measured seconds after those"),
            ("--read-back", 30, "seconds in which to read back and check"),
            ("--first-number", 1, "the number of the first run, in its directory's name"),
        ],
    )
    add("runs", nargs="+", type=parse_run, metavar="SYSTEM[+VARIANT]...", help=f"variants: {sorted(VARIANTS)}")
    add("--host", help="this machine (default: all hosts, which must be loopback addresses)")
    add("--at", type=float, help="with --host: the start of the first run, in seconds since the epoch")
    add("--work-directory", type=Path, required=True, help="for volumes and logs, on the disk under test")
    add("--output-directory", type=Path, required=True, help="for the files that report needs")
    add("--distribution", choices=["zipf", "uniform"], default="zipf", help="of the keys (default: zipf)")
    add("--seed", type=int, default=0, help="of the restart times and the random order; each repetition adds 1")

    add = add_command("report", print_report, "Print a table of the runs. Exits with 1 if one is invalid.")
    add("directories", nargs="+", type=Path, help="searched for the output directories of all machines")
    add("--json", action="store_true", help="print every figure")
    add("--plot-directory", type=Path, help="write each run's latency over time, as SVG and as CSV")
    add("--faults", type=Path, metavar="FILE", help="lines of START END SERVER LABEL, in seconds since the epoch")
    return parser


options = create_parser().parse_args()
if options.action is not prepare_bundle:
    options.bundle = SCRIPTS.parent
    if not (options.bundle / "slice.json").exists():
        raise SystemExit("run this command as BUNDLE/site/slice.py, after prepare")
    vars(options).update(json.loads((options.bundle / "slice.json").read_text()))
options.action(options)
