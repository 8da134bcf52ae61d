#!/usr/bin/env python3
"""Measures collections in a group of five on this machine: appends beside five Valkey processes that
sync every write, single elements of large collections, and queues after many elements have passed.

Needs valkey-server, valkey-cli and valkey-benchmark 9 on the PATH. Uses 60 ports from --base-port.
"""

import argparse
import itertools
import subprocess
import tempfile
import time
from pathlib import Path

from gateway import HOST, Processes, print_rounds

MEMBER = "m:__rand_int__"
# The command that appends one element, and the one that counts them.
APPENDS = {
    "XADD": ("XADD {} * field __data__", "XLEN"),
    "ZADD": ("ZADD {} __rand_int__ " + MEMBER, "ZCARD"),
    "LPUSH": ("LPUSH {} __data__", "LLEN"),
}
# The command that loads a batch, its arguments for one element, and commands on one element.
LARGE_COLLECTIONS = {
    "hash": ("HSET", f"{MEMBER} 1", [f"HGET {{}} {MEMBER}", f"HINCRBY {{}} {MEMBER} 1"]),
    "set": ("SADD", MEMBER, [f"SISMEMBER {{}} {MEMBER}", f"SADD {{}} new{MEMBER}"]),
    "zset": ("ZADD", f"__rand_1st__ {MEMBER}", [f"ZRANK {{}} {MEMBER}", f"ZINCRBY {{}} 1 {MEMBER}"]),
    "list": ("RPUSH", MEMBER, ["LINDEX {} 1__rand_int__", "RPOPLPUSH {0} {0}"]),
    "stream": ("RJ.TXN", "DO 5 XADD {0} 1-* f v", ["XRANGE {} 1-__rand_int__ + COUNT 1", "XADD {} * f v"]),
}
QUEUES = {
    "list": "RPUSH {0} __data__ ; LPOP {0}",
    "zset": f"ZADD {{0}} __rand_1st__ {MEMBER} ; ZPOPMIN {{0}}",
    "stream": "XADD {0} MAXLEN 1000 * f __data__ ; XREADGROUP GROUP g c NOACK COUNT 1 STREAMS {0} >",
}
QUEUE_LENGTH = 1_000
BATCH_SIZE = 250
key_numbers = itertools.count()


def call_server(port, *words):
    command = ["valkey-cli", "-e", "-h", HOST, "-p", str(port), *words]
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip()


def measure_seconds(port, commands, repetition_count, client_count, options=""):
    """Runs the sequence `commands` that often, and returns the duration. Fails on an error reply."""
    request_count = repetition_count * (commands.count(" ; ") + 1)
    command = f"valkey-benchmark -h {HOST} -p {port} -n {request_count} -c {client_count} -d 100 -q {options} -- {commands}"
    start_seconds = time.monotonic()
    result = subprocess.run(command.split(), capture_output=True, text=True)
    if result.returncode != 0:
        raise RuntimeError(f"{commands[:80]}: {result.stderr}")
    return time.monotonic() - start_seconds


def start_valkey(processes):
    """Starts a primary with four replicas, and returns its port."""

    def create_command(port):
        directory = processes.directory / f"valkey-{port}"
        directory.mkdir()
        options = f"--bind {HOST} --port {port} --dir {directory} --appendonly yes --appendfsync always"
        return ["valkey-server", *options.split(), "--save", "", "--auto-aof-rewrite-percentage", "0", "--repl-diskless-sync-delay", "0"]

    primary_port, *replica_ports = (processes.start_server(create_command)[0] for _ in range(5))
    for port in replica_ports:
        call_server(port, "REPLICAOF", HOST, str(primary_port))
    while call_server(primary_port, "INFO", "replication").count("state=online") < len(replica_ports):
        time.sleep(0.1)
    time.sleep(1)  # Each replica rewrites its append-only file after the synchronization.
    return primary_port


def compare_appends(processes):
    targets = {"RejoinDB": (processes.find_leader()[1], ""), "Valkey": (start_valkey(processes), " ; WAITAOF 1 2 0")}
    for name, (template, counter) in APPENDS.items():
        for client_count, depth, write_count in ((64, 1, 128_000), (64, 16, 204_800)):

            def measure_rate(port, suffix):
                key = f"appends{next(key_numbers)}"
                commands = " ; ".join([template.format(key)] * depth) + suffix
                seconds = measure_seconds(port, commands, write_count // depth, client_count, "-r 2000000000")
                element_count = int(call_server(port, counter, key))
                if abs(element_count - write_count) > write_count / 100:
                    raise RuntimeError(f"{key} has {element_count} elements instead of {write_count}")
                return element_count / seconds

            measure_rate(*targets["RejoinDB"])  # Compiles the code.
            print_rounds(f"{name} per second, {client_count} clients, pipelines of {depth}", targets, measure_rate)


def measure_large_collection(processes, name, element_count):
    port = processes.find_leader()[1]
    command, element, templates = LARGE_COLLECTIONS[name]
    for count in (1_000, element_count):
        key = f"{name}{count}"
        batch = " ".join([command, key] + [element.format(key)] * BATCH_SIZE)
        seconds = measure_seconds(port, batch, count // BATCH_SIZE, 1, f"-r {count} --sequential -P 4")
        print(f"Loaded a {name} of {count} in {seconds:.0f} s", flush=True)
    for template in templates:

        def measure_rate(count):
            # An index may have no leading zeros, so a thousand fixed ones form one pipeline.
            indexes = range(0, count, count // 1_000) if "1__rand_int__" in template else [0]
            commands = " ; ".join(template.format(f"{name}{count}").replace("1__rand_int__", str(index)) for index in indexes)
            return 48_000 / measure_seconds(port, commands, 48_000 // len(indexes), 16, f"-r {count}")

        sizes = {f"of {count}": (count,) for count in (1_000, element_count)}
        print_rounds(f"{template.split()[0]} per second, 16 clients", sizes, measure_rate)


def measure_queues(processes, replicas, passed_count):
    def run_queue(name, age, count):
        commands = QUEUES[name].format(f"queue-{name}-{age}")
        return count / measure_seconds(port, commands, count, 16, "-r 2000000000 --sequential -P 16")

    port = processes.find_leader()[1]
    for name, age in itertools.product(QUEUES, ("new", "old")):
        if name == "stream":
            call_server(port, "XGROUP", "CREATE", f"queue-{name}-{age}", "g", "0", "MKSTREAM")
        push = QUEUES[name].split(" ; ")[0].format(f"queue-{name}-{age}").replace("m:", "first:")
        measure_seconds(port, push, QUEUE_LENGTH, 1, f"-r {QUEUE_LENGTH} --sequential")
    for name in QUEUES:
        run_queue(name, "old", passed_count)
    replicas[processes.find_leader()[0]].kill()
    time.sleep(3)
    port = processes.find_leader()[1]
    for name in QUEUES:
        queues = {"new": (name, "new", 102_400), f"after {passed_count}": (name, "old", 102_400)}
        print_rounds(f"Elements per second through a {name} on a new leader", queues, run_queue)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("parts", nargs="+", choices=("appends", "large", "queues"))
    parser.add_argument("--base-port", type=int, default=7000)
    parser.add_argument("--elements", type=int, default=10_000_000, help="the size of a large collection")
    parser.add_argument("--type", action="append", choices=LARGE_COLLECTIONS, help="measure only this large collection")
    parser.add_argument("--passed", type=int, default=1_024_000, help="the elements that pass through an old queue")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, Processes(Path(directory), arguments.base_port) as processes:
        replicas = processes.start_group()
        if "appends" in arguments.parts:
            compare_appends(processes)
        if "large" in arguments.parts:
            for name in arguments.type or LARGE_COLLECTIONS:
                measure_large_collection(processes, name, arguments.elements)
        if "queues" in arguments.parts:
            measure_queues(processes, replicas, arguments.passed)


if __name__ == "__main__":
    main()
