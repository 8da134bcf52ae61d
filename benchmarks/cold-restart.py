#!/usr/bin/env python3
"""Kills a cluster under load, and restarts it in random order on nearly full, partly swapped volumes.

Every process gets a new IP address, and its DNS record follows late. Prints when the last group served again, and exits
with 1 if an acknowledged write is missing. Run it as root in `unshare --mount --net`, with the loopback device up.
"""

import argparse
import binascii
import contextlib
import itertools
import os
import random
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
sys.path.insert(0, str(ROOT))
from audit.resp import Connection  # noqa: E402

GROUP_SIZE = 5
SLOT_COUNT = 16384
VALUE_BYTES = 256 << 10
TIMEOUT_SECONDS = 60


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--launcher", type=Path, default=ROOT / "rejoindb")
    parser.add_argument("--groups", type=int, default=16)
    parser.add_argument("--volume-mib", type=int, default=768, help="each is a tmpfs")
    parser.add_argument("--used-share", type=float, default=0.6)
    parser.add_argument("--dns-delay", type=float, default=2, help="seconds from the last start to the new records")
    return parser.parse_args()


class Cluster(contextlib.ExitStack):
    def __init__(self, options):
        super().__init__()
        self.options, self.processes = options, []
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.config_option = f"--config={self.directory}/config/cluster.toml"
        self.run_command("config", "create", "--name=orders", f"--directory={self.directory}/config", f"--groups={options.groups}")
        address_file = self.directory / "config/addresses"
        lines = [line.split() for line in address_file.read_text().splitlines() if line.startswith("orders-")]
        self.ports = {name: int(address.rsplit(":", 1)[1]) for name, address in lines}
        address_file.write_text("".join(f"{name} {name}.test:{port}\n" for name, port in self.ports.items()))
        for name in self.ports:
            volume = self.directory / name
            volume.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={options.volume_mib}m,mode=700", "tmpfs", volume], check=True)
            self.callback(subprocess.run, ["umount", volume])
        self.callback(self.kill_processes)
        self.assign_hosts(1)

    def run_command(self, *arguments):
        subprocess.run([self.options.launcher, *arguments], check=True, stdout=subprocess.DEVNULL, env=self.create_environment())

    def create_environment(self):
        return os.environ | {"REJOINDB_JAVA_OPTIONS": f"-Djdk.net.hosts.file={self.directory}/hosts"}

    def assign_hosts(self, subnet):
        self.hosts = {name: f"127.{subnet}.{index // 250}.{index % 250 + 1}" for index, name in enumerate(self.ports)}

    def publish_hosts(self):
        new_file = self.directory / "hosts.new"
        new_file.write_text("".join(f"{host} {name}.test\n" for name, host in self.hosts.items()))
        new_file.rename(self.directory / "hosts")

    def start_processes(self, volume_names):
        for name in random.sample(list(self.ports), len(self.ports)):
            port, kind = self.ports[name], "witness" if "witness" in name else "replica"
            arguments = [f"--name={name}", f"--volume={self.directory / volume_names.get(name, name)}"]
            arguments += [f"--listen={self.hosts[name]}:{port}", f"--advertise={name}.test:{port}"]
            with open(self.directory / f"{name}.log", "a") as log:
                command = [self.options.launcher, kind, self.config_option, *arguments]
                self.processes.append(subprocess.Popen(command, stderr=log, env=self.create_environment()))

    def kill_processes(self):
        for process in self.processes:
            process.kill()
        while self.processes:
            self.processes.pop().wait()


class Group:
    def __init__(self, cluster, group_id):
        self.cluster, self.connection, self.last_error = cluster, None, None
        self.names = [f"orders-{group_id}-{index}" for index in range(GROUP_SIZE)]
        self.targets = itertools.cycle(self.names)
        slot = SLOT_COUNT * (2 * group_id + 1) // (2 * cluster.options.groups)
        self.tag = next(f"{{{number}}}" for number in itertools.count() if binascii.crc_hqx(b"%d" % number, 0) % SLOT_COUNT == slot)
        self.value_count = self.acknowledged_number = 0

    def try_command(self, *words):
        """Returns the reply in a list, or None after choosing the next member."""
        try:
            if not self.connection:
                name = next(self.targets)
                self.connection = Connection(self.cluster.ports[name], 1, self.cluster.hosts[name])
            self.connection.send_commands([words])
            if not isinstance(reply := self.connection.read_reply(), dict):
                return [reply]
            if not reply["error"].startswith("MOVED"):
                self.last_error = reply["error"]
        except OSError:
            time.sleep(0.01)
        if self.connection:
            self.connection.close()
        self.connection = None
        return None

    def run_command(self, *words):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not (replies := self.try_command(*words)):
            if time.monotonic() > deadline:
                for name in self.names:
                    print(*(self.cluster.directory / f"{name}.log").read_text().splitlines()[-20:], sep="\n")
                raise SystemExit(f"{words[0]} failed at {self.names} for {TIMEOUT_SECONDS} s: {self.last_error}")
            time.sleep(0.01)
        return replies[0]

    def create_value(self, index):
        return random.Random(f"{self.tag}{index}").randbytes(VALUE_BYTES).decode("latin-1")

    def measure_used_share(self):
        usages = [shutil.disk_usage(self.cluster.directory / name) for name in self.names]
        return min(usage.used / usage.total for usage in usages)

    def fill_volumes(self):
        while self.measure_used_share() < self.cluster.options.used_share:
            self.run_command("SET", f"{self.tag}{self.value_count}", self.create_value(self.value_count))
            self.value_count += 1
            time.sleep(0.02)

    def write_until(self, stop_event):
        while not stop_event.is_set():
            if self.try_command("SET", self.tag, str(self.acknowledged_number + 1)):
                self.acknowledged_number += 1

    def wait_for_write(self):
        self.run_command("SET", f"{self.tag}after", "1")
        return time.monotonic()

    def count_lost_writes(self):
        lost_count = max(0, self.acknowledged_number - int(self.run_command("GET", self.tag) or 0))
        return lost_count + sum(self.run_command("GET", f"{self.tag}{index}") != self.create_value(index) for index in range(self.value_count))


def main():
    options = parse_options()
    with Cluster(options) as cluster, ThreadPoolExecutor(options.groups) as executor:
        groups = [Group(cluster, group_id) for group_id in range(options.groups)]
        cluster.publish_hosts()
        cluster.start_processes({})
        cluster.run_command("init", cluster.config_option)
        list(executor.map(Group.fill_volumes, groups))
        stop_event = threading.Event()
        writers = [executor.submit(group.write_until, stop_event) for group in groups]
        time.sleep(2)
        cluster.kill_processes()
        stop_event.set()
        for writer in writers:
            writer.result()
        used_share = min(group.measure_used_share() for group in groups)
        volume_names = {}
        for group in groups:
            first, second = random.sample(group.names, 2)
            volume_names |= {first: second, second: first}

        cluster.assign_hosts(2)
        start_time = time.monotonic()
        cluster.start_processes(volume_names)
        waits = executor.map(Group.wait_for_write, groups)
        time.sleep(options.dns_delay)
        cluster.publish_hosts()
        publication_seconds = time.monotonic() - start_time
        recovery_seconds = max(waits) - start_time
        lost_count = sum(executor.map(Group.count_lost_writes, groups))
        write_count = sum(group.value_count + group.acknowledged_number for group in groups)
        print(f"Volumes at least {used_share:.0%} full. DNS after {publication_seconds:.1f} s. Lost {lost_count} of {write_count} writes.")
        print(f"The last group served after {recovery_seconds:.1f} s.")
        return int(lost_count > 0)


raise SystemExit(main())
