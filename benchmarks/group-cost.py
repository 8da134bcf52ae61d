#!/usr/bin/env python3
"""Measures the CPU time of one group of five and a witness, and prints each step as a line of JSON.

  idle-start     restarts a follower of the idle group
  loaded-start   restarts a follower at 150 writes/s and 625 reads/s
  warm-up        runs ten times that load, so that the JVMs compile their request paths
  steady         measures cores, context switches and latency at that load
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections import Counter
from datetime import datetime, timezone
from pathlib import Path

OWN_LAUNCHER = Path(__file__).resolve().parent.parent / "rejoindb"
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
TIMEOUT_SECONDS = 60
GENERATOR_WARM_UP_SECONDS = 6
REPORT_FIELDS = ("write_p50_ms", "write_p99_ms", "read_p50_ms", "read_p99_ms", "failed_request_count")
# The generator finishes compiling during its warm-up, so that its compilers add no latency.
GENERATOR_JAVA_OPTIONS = "-XX:TieredStopAtLevel=1"


class Member:
    def __init__(self, group, kind, name):
        self.name = name
        self.log_path = group.directory / f"{name}.log"
        self.command = ["taskset", "--cpu-list", group.options.server_cpus, group.options.launcher, kind,
                        "--config", group.config_path, "--name", name, "--volume", group.directory / name]
        self.start_process()

    def start_process(self):
        with self.log_path.open("w") as log:
            self.start_time = time.time()
            self.process = subprocess.Popen(self.command, stdout=log, stderr=log)

    def wait_until_proven(self):
        """Returns the milliseconds from exec to the event PROVEN."""
        while time.time() < self.start_time + TIMEOUT_SECONDS:
            for line in self.log_path.read_text().splitlines():
                if "event=PROVEN " in line:
                    return round(1000 * (datetime.fromisoformat(line.split()[0]).timestamp() - self.start_time))
            time.sleep(0.05)
        raise TimeoutError(f"{self.name} is not proven:\n{self.log_path.read_text()}")

    def read_cpu_seconds(self):
        """Includes the threads that have ended."""
        fields = Path(f"/proc/{self.process.pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND

    def read_anonymous_mib(self):
        return int(Path(f"/proc/{self.process.pid}/status").read_text().partition("RssAnon:")[2].split()[0]) >> 10

    def list_threads(self):
        return list(Path(f"/proc/{self.process.pid}/task").iterdir())


class Group:
    def __init__(self, options, directory):
        self.options = options
        self.directory = directory
        self.config_path = directory / "cluster.toml"
        self.members = []

    def start_members(self):
        self.run_tool("config", "create", "--directory", self.directory, "--name=cost", "--groups=1",
                      f"--base-port={self.options.base_port}")
        for setting in self.options.setting:
            table, _, line = setting.partition(".")
            self.config_path.write_text(self.config_path.read_text().replace(f"[{table}]", f"[{table}]\n{line}"))
        if "tls.enabled=true" in self.options.setting:
            self.create_certificate()
        self.members += [Member(self, "replica", f"cost-0-{index}") for index in range(5)]
        self.members.append(Member(self, "witness", "cost-witness-0"))
        self.run_tool("init", "--config", self.config_path)

    def create_certificate(self):
        tls_directory = self.directory / "tls"
        tls_directory.mkdir()
        subprocess.run("openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=cost -addext subjectAltName=IP:127.0.0.1"
                       " -keyout tls.key -out tls.crt".split(), cwd=tls_directory, check=True, capture_output=True)
        (tls_directory / "ca.crt").symlink_to("tls.crt")

    def run_tool(self, *arguments):
        return subprocess.run([self.options.launcher, *arguments], check=True, stdout=subprocess.PIPE,
                              env=os.environ | {"REJOINDB_JAVA_OPTIONS": ""}).stdout

    def find_oldest_follower(self):
        leader = json.loads(self.run_tool("status", "--json", "--config", self.config_path))["groups"][0]["leader"]
        return min((member for member in self.members[:5] if member.name != leader),
                   key=lambda member: member.start_time)

    def start_load(self, duration_seconds, *arguments):
        return subprocess.Popen(
            ["taskset", "--cpu-list", self.options.generator_cpus, OWN_LAUNCHER, "bench", "--json",
             "--config", self.config_path, "--directory", self.directory, "--workload=key-value",
             "--value-size=1KiB", f"--key-space=k{time.time_ns()}", f"--duration={duration_seconds}s", *arguments],
            stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True,
            env=os.environ | {"REJOINDB_JAVA_OPTIONS": GENERATOR_JAVA_OPTIONS})

    def start_measured_load(self, duration_seconds):
        """Returns when the generator's warm-up ends."""
        start_time = time.time() + GENERATOR_WARM_UP_SECONDS
        timestamp = datetime.fromtimestamp(start_time, timezone.utc)
        generator = self.start_load(duration_seconds, f"--start-at={timestamp:%Y-%m-%dT%H:%M:%S.%fZ}")
        time.sleep(start_time - time.time())
        return generator


def wait_for_load(generator):
    """Returns the latencies in milliseconds. Raises if the history has a violation."""
    report, errors = generator.communicate()
    if generator.returncode != 0:
        raise RuntimeError(f"bench exited with {generator.returncode}:\n{report}{errors}")
    return {field: json.loads(report)[field] for field in REPORT_FIELDS}


def read_thread_usage(threads):
    """Maps each directory in `threads` to its thread's name, CPU seconds and context switch count."""
    usage = {}
    for thread in threads:
        try:
            nanoseconds, _, switch_count = map(int, (thread / "schedstat").read_text().split())
            usage[thread] = (thread / "comm").read_text().strip(), nanoseconds / 1e9, switch_count
        except (FileNotFoundError, ProcessLookupError):
            continue
    return usage


def subtract_usage(after, before):
    """Returns the CPU seconds and the context switch counts by thread name, without instance numbers."""
    cpu_seconds, switch_counts = Counter(), Counter()
    for thread, (name, seconds, switch_count) in after.items():
        _, earlier_seconds, earlier_switch_count = before.get(thread, (name, 0, 0))
        name = name.partition("/")[0].rstrip("0123456789#-")
        cpu_seconds[name] += seconds - earlier_seconds
        switch_counts[name] += switch_count - earlier_switch_count
    return cpu_seconds, switch_counts


def measure_start(group, follower):
    follower.process.terminate()
    follower.process.wait()
    follower.start_process()
    proven_millis = follower.wait_until_proven()
    time.sleep(max(0, follower.start_time + group.options.start_seconds - time.time()))
    cpu_seconds, _ = subtract_usage(read_thread_usage(follower.list_threads()), {})
    return {"cpu_seconds": follower.read_cpu_seconds(), "proven_ms": proven_millis,
            "mib": follower.read_anonymous_mib(),
            "threads": {name: round(seconds, 2) for name, seconds in cpu_seconds.most_common(5)}}


def measure_idle_start(group):
    return measure_start(group, group.find_oldest_follower())


def measure_loaded_start(group):
    follower = group.find_oldest_follower()
    generator = group.start_measured_load(group.options.start_seconds)
    return measure_start(group, follower) | wait_for_load(generator)


def run_warm_up(group):
    return wait_for_load(group.start_load(group.options.warm_up_seconds, "--warm-up=0s",
                                          "--writes-per-second=1500", "--reads-per-second=6250"))


def measure_steady_load(group):
    seconds = group.options.steady_seconds
    generator = group.start_measured_load(seconds)
    threads = [thread for member in group.members for thread in member.list_threads()]
    processes_before = read_thread_usage(Path("/proc").glob("[0-9]*"))
    before = read_thread_usage(threads)
    time.sleep(seconds)
    cpu_seconds, switch_counts = subtract_usage(read_thread_usage(threads), before)
    process_seconds, _ = subtract_usage(read_thread_usage(Path("/proc").glob("[0-9]*")), processes_before)
    return {"cores": round(cpu_seconds.total() / seconds, 3),
            "kernel_worker_cores": round(process_seconds["kworker"] / seconds, 3),
            "switches_per_second": round(switch_counts.total() / seconds),
            "mib": sorted(member.read_anonymous_mib() for member in group.members),
            "threads": {name: [round(thread_seconds / seconds, 3), round(switch_counts[name] / seconds)]
                        for name, thread_seconds in cpu_seconds.most_common(5)}} | wait_for_load(generator)


STEPS = {"idle-start": measure_idle_start, "loaded-start": measure_loaded_start, "warm-up": run_warm_up,
         "steady": measure_steady_load}


def parse_options():
    all_cpus = ",".join(map(str, os.sched_getaffinity(0)))
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("steps", nargs="+", choices=STEPS, metavar="STEP")
    parser.add_argument("--launcher", default=OWN_LAUNCHER, help="of the members; the generator is this checkout's")
    parser.add_argument("--directory", default="/var/tmp", help="the parent of the temporary directory")
    parser.add_argument("--setting", action="append", default=[], metavar="TABLE.KEY=VALUE", help="for cluster.toml")
    parser.add_argument("--server-cpus", default=all_cpus)
    parser.add_argument("--generator-cpus", default=all_cpus)
    parser.add_argument("--start-seconds", type=int, default=20)
    parser.add_argument("--warm-up-seconds", type=int, default=20)
    parser.add_argument("--steady-seconds", type=int, default=12)
    parser.add_argument("--base-port", type=int, default=23000)
    return parser.parse_args()


def main():
    options = parse_options()
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        group = Group(options, Path(directory))
        try:
            group.start_members()
            for step in options.steps:
                print(json.dumps({"step": step} | STEPS[step](group)), flush=True)
        finally:
            for member in group.members:
                member.process.kill()
                member.process.wait()


if __name__ == "__main__":
    main()
