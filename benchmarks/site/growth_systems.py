"""How RejoinDB and Valkey move slots. The first generator's machine sends the commands."""

import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from machine import parse_name
from slice_bundle import run_program
from systems import PeerMachine, RejoinMachine

SLOT_COUNT = 16384
POLL_INTERVAL_SECONDS = 0.05


def read_password(machine):
    return (machine.config_file.parent / "secrets/application.password").read_text().strip()


def wait_until_owner(machine, group, slot):
    """Returns the time at which a member of group lists slot under its own primary."""
    with socket.create_connection(machine.addresses[f"orders-{group}-0"], 10) as connection:
        replies = connection.makefile("rb")
        connection.sendall(f"AUTH application {read_password(machine)}\r\n".encode())
        replies.readline()
        while time.time() < machine.deadline:
            connection.sendall(b"CLUSTER NODES\r\n")
            text = replies.read(int(replies.readline()[1:]) + 2).decode()
            nodes = {words[0]: words for words in map(str.split, text.strip().splitlines())}
            own_node = next(words for words in nodes.values() if "myself" in words[2])
            bounds = [list(map(int, word.split("-"))) for word in nodes.get(own_node[3], own_node)[8:]]
            if any(pair[0] <= slot <= pair[-1] for pair in bounds):
                return time.time()
            time.sleep(POLL_INTERVAL_SECONDS)
    raise TimeoutError(f"group {group} does not own slot {slot} at the deadline")


def time_move(machine, slots, source, target):
    start_time = time.time()
    with ThreadPoolExecutor(1) as executor:
        switch = executor.submit(wait_until_owner, machine, target, slots[0])
        machine.move_slots(slots, source, target)
        return {"start_time": start_time, "switch_time": switch.result(), "end_time": time.time()}


class GrowingMachine(RejoinMachine):
    def run_command(self, name, *arguments):
        self.run_program(name, [self.launcher, name, "--config", self.config_file, *arguments])

    def create_groups(self, initial_count, total_count):
        self.run_command("init")
        if total_count > initial_count:
            self.run_command("add-groups", "--total", total_count)

    def move_slots(self, slots, _source, target):
        self.run_command("move-slots", "--slots", f"{slots[0]}-{slots[-1]}", "--to", target)


class ValkeyMachine(PeerMachine):
    """Member 0 is each group's primary. Replication is asynchronous, and nothing is written to disk."""

    def create_command(self, name):
        host, port = self.addresses[name]
        password = read_password(self)
        command = ["valkey-server", "--dir", self.volume_directory / name, "--set-proc-title", "no", "--save", ""]
        command += ["--bind", host, "--bind-source-addr", host, "--cluster-announce-ip", socket.gethostbyname(host)]
        command += ["--port", str(port), "--cluster-enabled", "yes", "--cluster-port", str(port + 1)]
        command += ["--requirepass", password, "--primaryauth", password, "--repl-diskless-sync-delay", "0"]
        command += ["--client-output-buffer-limit", "replica", "0", "0", "0"]
        return command + ["--user", "application", "on", f">{password}", "~*", "+@all"]

    def send_command(self, name, *arguments):
        host, port = self.addresses[name]
        options = ["-h", host, "-p", port, "-a", read_password(self), "--no-auth-warning", "-e", "--json"]
        return json.loads(run_program("valkey-cli", *options, "CLUSTER", *arguments))

    def create_groups(self, initial_count, _total_count):
        for group in range(initial_count):
            slots = get_initial_slots(group, initial_count)
            self.send_command(f"orders-{group}-0", "ADDSLOTSRANGE", slots[0], slots[-1])
        primaries = {name: f"orders-{parse_name(name)[1]}-0" for name in self.addresses}
        for name, (host, port) in self.addresses.items():
            for primary in set(primaries.values()) - {name}:
                self.send_command(primary, "MEET", socket.gethostbyname(host), port, port + 1)
        time.sleep(3)
        for name, primary in primaries.items():
            if name != primary:
                self.send_command(name, "REPLICATE", self.send_command(primary, "MYID"))
        time.sleep(5)

    def move_slots(self, slots, source, target):
        target_id = self.send_command(f"orders-{target}-0", "MYID")
        self.send_command(f"orders-{source}-0", "MIGRATESLOTS", "SLOTSRANGE", slots[0], slots[-1], "NODE", target_id)
        wait_until_owner(self, target, slots[0])

    def create_load_command(self):
        return self.create_driver_command("load", "load", "lettuce")


def get_initial_slots(group, group_count):
    return range(group * SLOT_COUNT // group_count, (group + 1) * SLOT_COUNT // group_count)
