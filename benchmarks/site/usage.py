"""Measures what one machine and its processes use, and the machine's round trip and sync times."""

import json
import mmap
import os
import re
import socket
import time
from contextlib import contextmanager
from pathlib import Path

from machine import HTTP_PORT_OFFSET, parse_name, sleep_until

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
GOSSIP_BYTES = re.compile(r"^rejoindb_gossip_\w*bytes\w*\S* (\S+)$", re.MULTILINE)
SERVING = re.compile(r"^rejoindb_serving\S* 1", re.MULTILINE)
FLOOR_SAMPLE_COUNT = 200
BLOCK_BYTES = 4096


def read_cpu_seconds():
    """Returns the machine's busy time, and the time that its hypervisor withheld."""
    user, nice, system, _, _, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    return (user + nice + system + irq + softirq) / TICKS_PER_SECOND, steal / TICKS_PER_SECOND


def read_resources(machine, name):
    """Returns None if the process does not run."""
    directory = Path(f"/proc/{machine.find_process_id(name)}")
    try:
        fields = (directory / "stat").read_text().rpartition(")")[2].split()
        status = (directory / "status").read_text()
        targets = [os.path.realpath(link) for link in (directory / "fd").iterdir()]
    except OSError:
        return None
    return {
        "time": time.monotonic(),
        "cpu_seconds": (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND,
        "thread_count": int(fields[17]),
        "memory_mib": int(re.search(r"RssAnon:\s*(\d+)", status)[1]) // 1024,
        "socket_count": sum("socket:" in target for target in targets),
    }


def read_process(machine, name):
    """Returns None if the process does not run or answer."""
    resources = read_resources(machine, name)
    try:
        metrics = machine.fetch_page(name, "/metrics")
    except OSError:
        return None
    gossip_bytes = sum(map(float, GOSSIP_BYTES.findall(metrics)))
    return resources and {**resources, "gossip_bytes": gossip_bytes, "is_leader": bool(SERVING.search(metrics))}


def summarize_process(name, before, after):
    seconds = after.pop("time") - before["time"]
    return {
        "is_witness": parse_name(name)[1] is None,
        "cores": round((after.pop("cpu_seconds") - before["cpu_seconds"]) / seconds, 4),
        "gossip_bytes_per_second": round((after.pop("gossip_bytes") - before["gossip_bytes"]) / seconds),
        **after,
    }


def print_usage(machine, options):
    sleep_until(options.at)
    before = {name: read_process(machine, name) for name in machine.list_names()}
    start_time, start_busy_seconds = time.monotonic(), read_cpu_seconds()[0]
    time.sleep(options.duration)
    cores = (read_cpu_seconds()[0] - start_busy_seconds) / (time.monotonic() - start_time)
    after = {name: read_process(machine, name) for name in before if before[name]}
    files = (file for name in before for file in machine.get_volume(name).rglob("*"))
    usage = {
        "host": machine.host,
        "core_count": os.cpu_count(),
        "busy_cores": round(cores, 3),
        "volume_bytes": sum(map(get_file_size, files)),
        "processes": [summarize_process(name, before[name], after[name]) for name in after if after[name]],
    }
    print(json.dumps(usage))


def get_file_size(file):
    try:
        return file.stat().st_size
    except FileNotFoundError:
        return 0


def time_calls(action):
    """Returns the median and the p99 in milliseconds."""
    durations = []
    for _ in range(FLOOR_SAMPLE_COUNT):
        start_time = time.perf_counter()
        action()
        durations.append(round((time.perf_counter() - start_time) * 1000, 3))
        time.sleep(0.002)
    durations.sort()
    return {"p50": durations[len(durations) // 2], "p99": durations[len(durations) * 99 // 100]}


@contextmanager
def open_sync_file(machine):
    """Yields a function that writes one block durably to the disk of the volumes."""
    file = machine.volume_directory / f"floor.{machine.host}"
    descriptor = os.open(file, os.O_CREAT | os.O_WRONLY | os.O_DIRECT)
    block = mmap.mmap(-1, BLOCK_BYTES)  # O_DIRECT needs aligned memory.

    def write_and_sync():
        os.pwrite(descriptor, block, 0)
        os.fdatasync(descriptor)

    try:
        yield write_and_sync
    finally:
        os.close(descriptor)
        file.unlink()


def print_floor(machine, _options):
    """Times a TCP handshake with another member of one of this machine's groups, and a sync."""
    replicas = [name for name in map(parse_name, machine.list_names()) if name[1] is not None]
    if not replicas:
        return
    cluster, group, index = replicas[0]
    host, port = machine.addresses[f"{cluster}-{group}-{0 if index else 1}"]
    peer = socket.gethostbyname(host), port + HTTP_PORT_OFFSET

    def connect():
        socket.create_connection(peer).close()

    with open_sync_file(machine) as write_and_sync:
        floor = {
            "round_trip_ms": time_calls(connect),
            "sync_ms": time_calls(write_and_sync),
            "write_floor_ms": time_calls(lambda: (connect(), connect(), write_and_sync())),
        }
    print(json.dumps(floor))
