"""Prints where the time went, as a Markdown table with a column for each run. See docs/scale.md."""

import argparse
import gc
from pathlib import Path

from recording import Run
from time_machines import describe_cpus, describe_threads
from time_phases import describe_phases
from time_requests import describe_bare_group, describe_requests


def describe_run(directory, options):
    """Returns sections of rows. The machines' time is counted until 90% of them have finished."""
    run = Run(directory, options.logs)
    phase_rows, end_time = describe_phases(run)
    end_time = min(end_time, run.end_time)
    return {
        "The limit": describe_bare_group(run),
        "Requests": describe_requests(run, options.launcher),
        "Phases: half; 90%; last": phase_rows,
        "Up to the 90%": describe_cpus(run, end_time) | describe_threads(run, end_time),
    }


def print_table(columns):
    def print_row(*cells):
        print("|", " | ".join(cells), "|")

    print_row("", *columns)
    print_row(*["---"] * (1 + len(columns)))
    for title in next(iter(columns.values())):
        sections = [column[title] for column in columns.values()]
        print_row(f"**{title}**", *[""] * len(columns))
        for label in dict.fromkeys(label for section in sorted(sections, key=len, reverse=True) for label in section):
            print_row(label, *(section.get(label, "") for section in sections))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("runs", nargs="+", type=Path, help="directories with HOST.monitor.json and HOST.measurements")
    parser.add_argument("--logs", type=Path, required=True, help="a directory with each server's SITE_STATE, as HOST")
    parser.add_argument("--launcher", type=Path, default=Path(__file__).resolve().parents[2] / "rejoindb")
    arguments = parser.parse_args()
    gc.disable()  # Ten million writes have no cycles, and each collection would visit them all.
    print_table({directory.name: describe_run(directory, arguments) for directory in arguments.runs})
