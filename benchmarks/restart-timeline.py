#!/usr/bin/env python3
"""Restarts a follower of a loaded group of three, and prints the time from exec to each event.

The first run creates and loads the cluster in DIRECTORY. Later runs reuse it, with any build.
Each restart follows a burst of overwrites, so that the store is hot and much of the log is unflushed.
"""

import argparse
import random
import signal
import socket
import statistics
import subprocess
import time
from datetime import datetime
from pathlib import Path

BENCHMARKS_DIRECTORY = Path(__file__).resolve().parent
MEMBER_COUNT = 3
PORTS_PER_PROCESS = 3
PIPELINE_BYTES = 2 << 20
TIMEOUT_SECONDS = 60
EVENTS = ("LISTENING", "GENERATION_OPENED", "ADMITTED", "PROVEN")


class Member:
    def __init__(self, options, index):
        self.name = f"timeline-0-{index}"
        self.port = options.base_port + PORTS_PER_PROCESS * index
        self.log_path = options.directory / f"{self.name}.log"
        self.volume_path = options.directory / self.name
        self.command = [options.launcher, "replica", "--config", options.directory / "cluster.toml",
                        "--name", self.name, "--volume", self.volume_path]
        self.start_process()

    def start_process(self):
        with self.log_path.open("w") as log:
            self.start_time = time.time()
            self.process = subprocess.Popen(self.command, stdout=log, stderr=log)

    def stop_process(self, stop_signal):
        self.process.send_signal(stop_signal)
        self.process.wait()

    def wait_until_proven(self):
        """Returns the milliseconds from exec to the first occurrence of each of EVENTS."""
        while "event=PROVEN" not in (log := self.log_path.read_text()):
            if time.time() > self.start_time + TIMEOUT_SECONDS:
                raise TimeoutError(f"{self.name} is not proven; see {self.log_path}")
            time.sleep(0.05)
        lines = [next(line for line in log.splitlines() if f"event={event} " in line) for event in EVENTS]
        return [round(1000 * (datetime.fromisoformat(line.split()[0]).timestamp() - self.start_time))
                for line in lines]


def encode_set(key, value):
    return b"*3\r\n$3\r\nSET\r\n$%d\r\n%b\r\n$%d\r\n%b\r\n" % (len(key), key, len(value), value)


def send_writes(connection, commands):
    """Returns the commands that were not acknowledged."""
    connection.sendall(b"".join(commands))
    with connection.makefile("rb") as replies:
        return [command for command in commands if replies.readline() != b"+OK\r\n"]


def connect_to_leader(members):
    deadline = time.time() + TIMEOUT_SECONDS
    while time.time() < deadline:
        for member in members:
            connection = socket.create_connection(("127.0.0.1", member.port), TIMEOUT_SECONDS)
            if not send_writes(connection, [encode_set(b"probe", b"")]):
                return member, connection
            connection.close()
        time.sleep(0.05)
    raise TimeoutError(f"no member acknowledged a write within {TIMEOUT_SECONDS} s")


def write_keys(members, key_numbers, value_bytes):
    """Writes an incompressible value to each key, and returns the leader."""
    random_bytes = random.randbytes(8 * PIPELINE_BYTES)
    leader, connection = connect_to_leader(members)
    pipeline_depth = PIPELINE_BYTES // value_bytes
    for start in range(0, len(key_numbers), pipeline_depth):
        commands = []
        for key_number in key_numbers[start:start + pipeline_depth]:
            offset = random.randrange(len(random_bytes) - value_bytes)
            commands.append(encode_set(b"key:%d" % key_number, random_bytes[offset:offset + value_bytes]))
        while commands := send_writes(connection, commands):
            connection.close()
            leader, connection = connect_to_leader(members)
    connection.close()
    return leader


def measure_restarts(options, members, key_count):
    print("signal", *EVENTS)
    durations = {signal.SIGTERM: [], signal.SIGKILL: []}
    for _ in range(options.rounds):
        for stop_signal, signal_durations in durations.items():
            burst = random.choices(range(key_count), k=(options.burst_mib << 20) // options.value_bytes)
            leader = write_keys(members, burst, options.value_bytes)
            follower = min((member for member in members if member is not leader),
                           key=lambda member: member.start_time)
            follower.stop_process(stop_signal)
            if options.evict_page_cache:
                subprocess.run([BENCHMARKS_DIRECTORY / "evict-page-cache.py", follower.volume_path, "sleep", "0.1"],
                               check=True)
            follower.start_process()
            timeline = follower.wait_until_proven()
            signal_durations.append(timeline[-1])
            print(stop_signal.name, *timeline, flush=True)
    for stop_signal, signal_durations in durations.items():
        print(f"{stop_signal.name} median {statistics.median(signal_durations)} ms, max {max(signal_durations)} ms")


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, metavar="DIRECTORY")
    parser.add_argument("--launcher", default=BENCHMARKS_DIRECTORY.parent / "rejoindb")
    parser.add_argument("--data-mib", type=int, default=7680)
    parser.add_argument("--burst-mib", type=int, default=512)
    parser.add_argument("--value-bytes", type=int, default=1024)
    parser.add_argument("--evict-page-cache", action="store_true")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--base-port", type=int, default=23000)
    return parser.parse_args()


def main():
    options = parse_options()
    key_count = (options.data_mib << 20) // options.value_bytes
    config_path = options.directory / "cluster.toml"
    is_new = not config_path.exists()
    if is_new:
        subprocess.run([options.launcher, "config", "create", "--directory", options.directory,
                        "--name=timeline", "--groups=1", f"--group-size={MEMBER_COUNT}", "--witnesses=0",
                        f"--base-port={options.base_port}"], check=True, stdout=subprocess.DEVNULL)
    members = [Member(options, index) for index in range(MEMBER_COUNT)]
    try:
        if is_new:
            subprocess.run([options.launcher, "init", "--config", config_path], check=True,
                           stdout=subprocess.DEVNULL)
        for member in members:
            member.wait_until_proven()
        if is_new:
            write_keys(members, range(key_count), options.value_bytes)
        measure_restarts(options, members, key_count)
    finally:
        for member in members:
            member.stop_process(signal.SIGTERM)


if __name__ == "__main__":
    main()
