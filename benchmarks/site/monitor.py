"""Records where one machine's time goes during an event. time_report.py reads the recordings of all machines."""

import json
import os
import random
import re
import socket
import time
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import closing, suppress
from http.client import HTTPException
from pathlib import Path

import bare_group
import probe
from machine import Machine, parse_name, sleep_until
from usage import open_sync_file

CPU_INTERVAL_SECONDS = 0.1
PROCESS_INTERVAL_SECONDS = 1
METRICS_INTERVAL_SECONDS = 5
ECHO_INTERVAL_SECONDS = 0.025
# A delay of all these replies is this machine's, and not a peer's.
ECHO_PEER_COUNT = 2
BARE_INTERVAL_SECONDS = 0.025
METRIC = re.compile(
    r'^rejoindb_((?:read|write)_seconds_\w+|syncs_total|sync_seconds_total|serving|process_start_time_seconds)'
    r'\{[^}]*?(?:le="([^"]+)")?\} (\S+)$',
    re.MULTILINE,
)
# A read of /proc fails like this if its thread or process has just exited.
EXIT_ERRORS = (FileNotFoundError, ProcessLookupError)
THREAD_NUMBER = re.compile(r"[-#:_ ]*\d+")


def sample_periodically(options, interval_seconds, read_sample):
    """Returns [time, sample] pairs. A sample that is late is not made up for."""
    samples, due_time = [], options.at
    while due_time <= options.at + options.duration:
        sleep_until(due_time)
        samples.append([round(time.time(), 3), read_sample()])
        due_time += interval_seconds * (1 + (time.time() - due_time) // interval_seconds)
    return samples


def read_cpu_ticks():
    """Returns user, nice, system, idle, iowait, irq, softirq and steal."""
    with open("/proc/stat") as file:
        return list(map(int, file.readline().split()[1:9]))


def read_tcp_counters():
    names, values = (line.split()[1:] for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    counters = dict(zip(names, map(int, values)))
    return {name: counters[name] for name in ("ActiveOpens", "RetransSegs")}


class ProcessSampler:
    """Reads the scheduler's counters of this machine's servers, or on a machine without any, of its generators."""

    def __init__(self, machine):
        self.config_argument = str(machine.config_file)
        self.names = set(machine.list_names())
        self.previous_counters = {}

    def find_label(self, arguments):
        """Returns a server's name, bench or gateway, or None for any other process."""
        labels = (self.names or {"bench", "gateway"}).intersection(arguments)
        return labels.pop() if labels and self.config_argument in arguments else None

    def compute_growth(self, key, counters):
        previous = self.previous_counters.get(key, [0] * len(counters))
        self.previous_counters[key] = counters
        return [current - earlier for current, earlier in zip(counters, previous)]

    def read_thread(self, directory):
        with open(f"{directory}/schedstat", "rb", buffering=0) as file:
            run_nanos, queue_nanos, slice_count = map(int, file.read().split())
        return self.compute_growth(directory, [run_nanos // 1000, queue_nanos // 1000, slice_count])

    def read_process(self, process_id):
        threads = defaultdict(lambda: [0, 0, 0])
        for thread_id in os.listdir(f"/proc/{process_id}/task"):
            directory = f"/proc/{process_id}/task/{thread_id}"
            with suppress(*EXIT_ERRORS):
                if (growth := self.read_thread(directory))[0]:
                    name = THREAD_NUMBER.sub("", Path(f"{directory}/comm").read_text().strip())
                    threads[name] = [total + value for total, value in zip(threads[name], growth)]
        return {"ticks": self.read_ticks(process_id), "threads": threads}

    def read_ticks(self, process_id):
        fields = Path(f"/proc/{process_id}/stat").read_text(errors="replace").rpartition(")")[2].split()
        return self.compute_growth(("ticks", process_id), list(map(int, fields[11:13])))

    def read_sample(self):
        """Returns the growth since the previous sample: user and system ticks of each process, and by thread name
        the microseconds on a CPU, those in a run queue, and the time slices. All else on the machine is only added up."""
        processes, other_ticks = [], Counter()
        for process_id in filter(str.isdigit, os.listdir("/proc")):
            with suppress(*EXIT_ERRORS):
                command_line = Path(f"/proc/{process_id}/cmdline").read_text(errors="replace")
                if label := self.find_label(command_line.split("\0")):
                    processes.append({"label": label, **self.read_process(process_id)})
                else:
                    other_ticks["other processes" if command_line else "kernel threads"] += sum(self.read_ticks(process_id))
        return {"processes": processes, "other_ticks": other_ticks, "tcp": read_tcp_counters()}


def fetch_metrics(machine):
    """Returns the non-zero values by process. A histogram's bucket is named like write_seconds_bucket:0.004."""
    metrics = {}
    for name in machine.list_names():
        try:
            samples = METRIC.findall(machine.fetch_page(name, "/metrics"))
        except (OSError, HTTPException):
            continue
        metrics[name] = {f"{key}:{bound}".rstrip(":"): float(value) for key, bound, value in samples if float(value)}
    return metrics


def time_echoes(options, peers):
    """Returns for each step the milliseconds from its due time to each reply, in order of arrival."""
    durations = []

    def create_requests(step):
        durations.append([])
        return [(probe.DATAGRAM.pack(0, step), peer) for peer in random.choices(peers, k=ECHO_PEER_COUNT)]

    def handle_reply(datagram):
        step = probe.DATAGRAM.unpack(datagram)[1]
        durations[step].append(round((time.time() - options.at - step * ECHO_INTERVAL_SECONDS) * 1000, 1))

    probe.exchange_datagrams(options.at, options.at + options.duration, ECHO_INTERVAL_SECONDS, create_requests, handle_reply)
    return durations


def time_bare_requests(options, members_by_group):
    """Alternates writes and reads. Returns [is_write, leader's IP address, total ms, leader's ms], without times if lost."""
    requests = []

    def create_requests(step):
        group, is_write = random.choice(list(members_by_group)), step % 2 == 0
        leader = random.choice(members_by_group[group])
        requests.append([is_write, leader[0]])
        return [(bare_group.MESSAGE.pack(bare_group.REQUEST, is_write, group, step, 0), leader)]

    def handle_reply(datagram):
        *_, step, leader_seconds = bare_group.MESSAGE.unpack(datagram)
        total_seconds = time.time() - options.at - step * BARE_INTERVAL_SECONDS
        requests[step] += [round(total_seconds * 1000, 1), round(leader_seconds * 1000, 1)]

    probe.exchange_datagrams(options.at, options.at + options.duration, BARE_INTERVAL_SECONDS, create_requests, handle_reply)
    return requests


def run_probes(options):
    """Runs in a process of its own, so that no sampler holds its interpreter lock."""
    machine = Machine(options)
    addresses = machine.addresses
    ip_addresses = {host: socket.gethostbyname(host) for host in sorted({host for host, _ in addresses.values()})}
    members_by_group = defaultdict(list)
    for name, (host, _) in addresses.items():
        if (group := parse_name(name)[1]) is not None:
            members_by_group[group].append((ip_addresses[host], options.probe_port + 1))
    servers = [(ip_address, options.probe_port) for ip_address in ip_addresses.values()]
    peers = [server for host, server in zip(ip_addresses, servers) if host != machine.host] or servers
    machine.volume_directory.mkdir(parents=True, exist_ok=True)
    probe.start_responder((machine.host, options.probe_port))
    with (
        open_sync_file(machine) as write_and_sync,
        closing(bare_group.BareMember((machine.host, options.probe_port + 1), members_by_group, write_and_sync)) as member,
        ThreadPoolExecutor() as executor,
    ):
        bare_requests = None if machine.list_names() else executor.submit(time_bare_requests, options, members_by_group)
        echo_durations = executor.submit(time_echoes, options, peers)
        sleep_until(options.at + random.uniform(0.1, 0.9) * options.duration)
        try:
            clock_offset = probe.measure_clock_offset(servers[0])
        except OSError:
            clock_offset = None
    return {
        "clock_offset_seconds": clock_offset,
        "echo_ms": echo_durations.result(),
        "bare_requests": bare_requests.result() if bare_requests else [],
        "sync_ms": [[round(start_time, 3), round(seconds * 1000, 2)] for start_time, seconds in member.sync_samples],
    }


def print_recording(machine, options):
    """Every machine must run this with the same --at, generators too: they answer each other's probes."""
    with ProcessPoolExecutor(1) as probe_executor, ThreadPoolExecutor() as executor:
        probes = probe_executor.submit(run_probes, options)
        samplers = {
            "cpu": (CPU_INTERVAL_SECONDS, read_cpu_ticks),
            "processes": (PROCESS_INTERVAL_SECONDS, ProcessSampler(machine).read_sample),
            "metrics": (METRICS_INTERVAL_SECONDS, lambda: fetch_metrics(machine)),
        }
        samples = {key: executor.submit(sample_periodically, options, *sampler) for key, sampler in samplers.items()}
        recording = {"host": machine.host, "names": machine.list_names(), "core_count": os.cpu_count(), "at": options.at}
        recording |= {key: future.result() for key, future in samples.items()} | probes.result()
    recording["monitor_cpu_seconds"] = sum(os.times()[:4])
    print(json.dumps(recording, separators=(",", ":")))
