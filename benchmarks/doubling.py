#!/usr/bin/env python3
"""Doubles the groups of a local cluster under a checked closed loop. Each group has CPUs of its own."""

import argparse
import collections
import contextlib
import json
import os
import re
import subprocess
import tempfile
import time
from pathlib import Path

PROGRESS_LINE = re.compile(r"([\d,]+) writes, ([\d,]+) reads, [\d,]+ failed")
PROGRESS_INTERVAL_SECONDS = 5
WARM_UP_SECONDS = 15


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("group_cpus", nargs="+", metavar="CPUS", help="a CPU list for each group; half of them are added")
    parser.add_argument("--generator-cpus", required=True, metavar="CPUS")
    parser.add_argument("--launcher", type=Path, default=Path(__file__).parent.parent / "rejoindb")
    parser.add_argument("--base-port", type=int, default=7000)
    parser.add_argument("--concurrency", type=int, default=1024)
    parser.add_argument("--phase", type=int, default=20, help="seconds that are measured before and after the change")
    parser.add_argument("--change", type=int, default=45, help="seconds that the change may take")
    options = parser.parse_args()
    if len(options.group_cpus) % 2 or options.phase < 2 * PROGRESS_INTERVAL_SECONDS:
        parser.error(f"expected an even number of CPU lists, and a --phase of at least {2 * PROGRESS_INTERVAL_SECONDS}")
    return options


class Cluster(contextlib.ExitStack):
    def __init__(self, options):
        super().__init__()
        self.options, self.processes = options, {}
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory(dir="/var/tmp")))
        self.config_option = f"--config={self.directory}/config/cluster.toml"

    def start_command(self, cpus, log_name, *arguments):
        with open(self.directory / f"{log_name}.log", "w") as log:
            command = ["taskset", "-c", cpus, self.options.launcher, *arguments]
            process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log)
        self.processes[log_name] = self.enter_context(process)
        self.callback(process.kill)
        return process

    def run_command(self, *arguments):
        command = ["taskset", "-c", self.options.generator_cpus, self.options.launcher, *arguments]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def start_replicas(self):
        for name, group in re.findall(r"^(orders-(\d+)-\d+)\s", (self.directory / "config/addresses").read_text(), re.MULTILINE):
            if name not in self.processes:
                arguments = self.config_option, f"--name={name}", f"--volume={self.directory / name}"
                self.start_command(self.options.group_cpus[int(group)], name, "replica", *arguments)

    def measure_phase(self):
        """Returns the next phase's rate, and the CPUs that each group and the generator have used."""
        first_index, start_seconds = len(self.read_totals()), self.read_cpu_seconds()
        time.sleep(self.options.phase)
        totals = self.read_totals()[first_index:]
        cpu_seconds = self.read_cpu_seconds() - start_seconds
        return {
            "requests_per_second": (totals[-1] - totals[0]) // (PROGRESS_INTERVAL_SECONDS * (len(totals) - 1)),
            "cpus": {name: round(seconds / self.options.phase, 2) for name, seconds in cpu_seconds.items()},
        }

    def read_cpu_seconds(self):
        seconds = collections.Counter()
        for name, process in self.processes.items():
            user_ticks, system_ticks = Path(f"/proc/{process.pid}/stat").read_text().rsplit(")", 1)[1].split()[11:13]
            seconds[name.rsplit("-", 1)[0]] += (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK")
        return seconds

    def read_totals(self):
        lines = PROGRESS_LINE.findall((self.directory / "load.log").read_text())
        return [sum(int(count.replace(",", "")) for count in line) for line in lines]


def main():
    options = parse_options()
    group_count = len(options.group_cpus) // 2
    with Cluster(options) as cluster:
        config_option = cluster.config_option
        layout = f"--groups={group_count}", "--group-size=5", "--witnesses=0", f"--base-port={options.base_port}"
        cluster.run_command("config", "create", "--name=orders", f"--directory={cluster.directory}/config", *layout)
        cluster.start_replicas()
        cluster.run_command("init", config_option)
        duration = WARM_UP_SECONDS + 2 * options.phase + options.change + PROGRESS_INTERVAL_SECONDS
        load = cluster.start_command(
            options.generator_cpus,
            "load",
            *("bench", config_option, f"--directory={cluster.directory}", "--json", "--warm-up=0s", f"--duration={duration}s"),
            *("--workload=key-value", "--keys-per-group=10000", "--value-size=100B", "--read-share=0.5"),
            f"--concurrency={options.concurrency}",
        )
        time.sleep(WARM_UP_SECONDS)
        before = cluster.measure_phase()
        start_time = time.monotonic()
        cluster.run_command("add-groups", config_option, f"--total={2 * group_count}", "--no-wait")
        cluster.start_replicas()
        cluster.run_command("add-groups", config_option, f"--total={2 * group_count}")
        cluster.run_command("rebalance", config_option)
        change_seconds = time.monotonic() - start_time
        if change_seconds > options.change:
            raise SystemExit(f"the change took {change_seconds:.0f} s, but --change is {options.change}")
        time.sleep(options.change - change_seconds)
        after = cluster.measure_phase()
        report = json.loads(load.communicate()[0])
        result = {"before": before, "after": after, "factor": round(after["requests_per_second"] / before["requests_per_second"], 2)}
        result |= {field: report[field] for field in ("failed_request_count", "violation_count", "write_max_ms")}
        print(json.dumps(result | {"change_seconds": round(change_seconds)}))
        return load.returncode


raise SystemExit(main())
