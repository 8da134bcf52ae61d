#!/usr/bin/env python3
"""Measures a gateway on this machine: added latency and CPU time beside twemproxy, the cost of
each order, and the slowest write of many connections while the leader restarts.

Needs valkey-benchmark and nutcracker on the PATH. Uses 60 ports from --base-port.
"""

import argparse
import contextlib
import csv
import json
import multiprocessing
import os
import selectors
import signal
import socket
import subprocess
import tempfile
import time
from pathlib import Path

LAUNCHER = str(Path(__file__).resolve().parent.parent / "rejoindb")
HOST = "127.0.0.1"
ROUND_COUNT = 3
KEY_COUNT = 10_000
GATEWAY_COUNT = 4
WRITE_INTERVAL_SECONDS = 10


class Processes(contextlib.ExitStack):
    """The servers of one run, which end with it."""

    def __init__(self, directory, base_port):
        super().__init__()
        self.directory = directory
        self.config = f"--config={directory}/cluster.toml"
        self.base_port = base_port
        self.next_port = base_port + 20

    def start_process(self, *command):
        log = self.enter_context(open(self.directory / "processes.log", "a"))
        process = self.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
        self.callback(process.kill)
        return process

    def start_replica(self, name):
        volume = self.directory / name
        volume.mkdir(exist_ok=True)
        return self.start_process(LAUNCHER, "replica", self.config, "--name", name, "--volume", volume)

    def start_group(self):
        """Starts a new group of five, and returns its processes by name."""
        create = f"config create --name orders --groups 1 --witnesses 0 --base-port {self.base_port}"
        subprocess.run([LAUNCHER, *create.split(), "--directory", self.directory], check=True, capture_output=True)
        replicas = {name: self.start_replica(name) for name in (f"orders-0-{index}" for index in range(5))}
        self.run_command("init")
        return replicas

    def start_server(self, create_command):
        """Returns the port and the process id of a server that accepts connections."""
        port = self.next_port
        self.next_port += 3
        process = self.start_process(*create_command(port))
        while process.poll() is None:
            with contextlib.suppress(ConnectionRefusedError), socket.create_connection((HOST, port)):
                return port, process.pid
            time.sleep(0.1)
        raise RuntimeError(f"{process.args} exited with {process.returncode}")

    def start_gateway(self, *options):
        command = [LAUNCHER, "gateway", self.config, "--threads=1", *options]
        return self.start_server(lambda port: [*command, f"--listen={HOST}:{port}"])

    def start_twemproxy(self, leader_port):
        def create_command(port):
            file = self.directory / "nutcracker.yml"
            file.write_text(
                f"pool:\n  listen: {HOST}:{port}\n  redis: true\n  servers:\n   - {HOST}:{leader_port}:1\n"
            )
            return ["nutcracker", "-c", file, "-a", HOST, "-s", str(port + 1)]

        return self.start_server(create_command)

    def run_command(self, *arguments):
        command = [LAUNCHER, *arguments, self.config]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout

    def find_leader(self):
        """Returns the name and the port of the leader."""
        name = json.loads(self.run_command("status", "--json"))["groups"][0]["leader"]
        lines = (line.split() for line in (self.directory / "addresses").read_text().splitlines())
        return name, next(int(line[1].split(":")[1]) for line in lines if line[:1] == [name])


def read_cpu_seconds(process_id):
    fields = Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def run_benchmark(port, test, request_count, client_count=1, depth=1):
    """Returns requests per second and the median in microseconds. Fails on an error reply."""
    command = f"valkey-benchmark -h {HOST} -p {port} -t {test} -n {request_count} -c {client_count}"
    command += f" -P {depth} -r {KEY_COUNT} -d 100 --csv"
    output = subprocess.run(command.split(), check=True, capture_output=True, text=True).stdout
    row = next(csv.DictReader(line for line in output.splitlines() if line.startswith('"')))
    return float(row["rps"]), 1000 * float(row["p50_latency_ms"])


def print_rounds(title, targets, measure):
    """Measures the targets alternately, and prints every round."""
    rounds = [{name: measure(*target) for name, target in targets.items()} for _ in range(ROUND_COUNT)]
    cells = (f"{name} {', '.join(f'{each[name]:.0f}' for each in rounds)}" for name in targets)
    print(f"{title}: {'; '.join(cells)}", flush=True)


def compare_proxies(processes):
    _, leader_port = processes.find_leader()
    proxies = {"gateway": processes.start_gateway(), "twemproxy": processes.start_twemproxy(leader_port)}
    for test, client_count, depth in (("set", 50, 16), ("get", 50, 16), ("set", 50, 1), ("get", 50, 1)):
        run_benchmark(proxies["gateway"][0], test, 100_000 if depth == 1 else 500_000, client_count, depth)

    def measure_median(test, request_count):
        return lambda port, _: run_benchmark(port, test, request_count)[1]

    def measure_rate_per_core(test, request_count, depth):
        def measure(port, process_id):
            start_seconds = read_cpu_seconds(process_id)
            run_benchmark(port, test, request_count, 50, depth)
            return request_count / (read_cpu_seconds(process_id) - start_seconds)

        return measure

    leader = {"direct": (leader_port, None)}
    print_rounds("Median of PING, us", leader, measure_median("ping_mbulk", 5_000))
    print_rounds("Median of GET, us", leader | proxies, measure_median("get", 3_000))
    print_rounds("Median of SET, us", leader | proxies, measure_median("set", 500))
    for test in ("get", "set"):
        for depth, request_count in ((1, 60_000), (16, 400_000)):
            title = f"{test.upper()} per CPU second of the proxy, 50 clients, pipelines of {depth}"
            print_rounds(title, proxies, measure_rate_per_core(test, request_count, depth))


def compare_orders(processes):
    options = ("--order=slot", "--order=connection", "--namespace=jobs")
    gateways = {option: processes.start_gateway(option) for option in options}
    print_rounds(
        "SET per second, one client, pipelines of 100",
        gateways,
        lambda port, _: run_benchmark(port, "set", 2_000, 1, 100)[0],
    )


def write_periodically(port, connection_count, start_time, end_time):
    """Returns the due time and latency of each increment. Each connection counts in its own key."""
    selector = selectors.DefaultSelector()
    connections = [socket.create_connection((HOST, port)) for _ in range(connection_count)]
    for index, connection in enumerate(connections):
        selector.register(connection, selectors.EVENT_READ, index)
    due_times, counts, samples = {}, [0] * connection_count, []
    sent_count = 0
    start_time = max(start_time, time.time())
    while (due_time := start_time + sent_count * WRITE_INTERVAL_SECONDS / connection_count) < end_time or due_times:
        index = sent_count % connection_count
        if due_time < end_time and due_time <= time.time() and index not in due_times:
            connections[index].sendall(f"INCR counter:{port}:{index}\r\n".encode())
            due_times[index] = due_time
            sent_count += 1
        for key, _ in selector.select(max(0, due_time - time.time()) if due_time < end_time else 1):
            counts[key.data] += 1
            reply = key.fileobj.recv(4096)
            if reply != f":{counts[key.data]}\r\n".encode():
                raise RuntimeError(f"expected the count {counts[key.data]}, but got {reply}")
            sent_time = due_times.pop(key.data)
            samples.append((sent_time, time.time() - sent_time))
    return samples


def restart_leader_under_connections(processes, replicas, connection_count):
    ports = [processes.start_gateway()[0] for _ in range(GATEWAY_COUNT)]
    start_time = time.time() + 5
    stop_times = [start_time + 30 + 15 * index for index in range(ROUND_COUNT)]
    with multiprocessing.Pool(GATEWAY_COUNT) as pool:
        tasks = [(port, connection_count // GATEWAY_COUNT, start_time, stop_times[-1] + 5) for port in ports]
        results = pool.starmap_async(write_periodically, tasks)
        for stop_time in stop_times:
            name, _ = processes.find_leader()
            time.sleep(max(0, stop_time - time.time()))
            replicas[name].send_signal(signal.SIGTERM)
            replicas[name].wait()
            replicas[name] = processes.start_replica(name)
        samples = [sample for result in results.get() for sample in result]

    def format_slowest(offset):
        """Takes the 4 s from `offset` seconds after each SIGTERM."""
        windows = ([latency for due, latency in samples if 0 <= due - each - offset < 4] for each in stop_times)
        return ", ".join(f"{1000 * max(latencies):.0f}" for latencies in windows)

    print(
        f"Slowest of {len(samples)} correct writes on {connection_count} connections, ms:",
        f"in a leader's restart {format_slowest(0)}; before it {format_slowest(-5)}",
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("parts", nargs="+", choices=("proxies", "orders", "restart"))
    parser.add_argument("--base-port", type=int, default=7000)
    parser.add_argument("--connections", type=int, default=20_000)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, Processes(Path(directory), arguments.base_port) as processes:
        replicas = processes.start_group()
        if "proxies" in arguments.parts:
            compare_proxies(processes)
        if "orders" in arguments.parts:
            compare_orders(processes)
        if "restart" in arguments.parts:
            restart_leader_under_connections(processes, replicas, arguments.connections)
        print(f"Load average: {os.getloadavg()[0]:.0f} on {os.cpu_count()} CPUs")


if __name__ == "__main__":
    main()
