"""The replicas and witnesses that an address file assigns to one machine."""

import hashlib
import math
import os
import re
import select
import shutil
import signal
import ssl
import subprocess
import time
import tomllib
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from http.client import HTTPException
from pathlib import Path

HTTP_PORT_OFFSET = 2
PORTS_PER_PROCESS = 3
PROBE_INTERVAL_SECONDS = 0.1
PROBE_TIMEOUT_SECONDS = 600
RESTART_POLL_INTERVAL_SECONDS = 1
STOP_POLL_INTERVAL_SECONDS = 0.01
START_TIME = re.compile(r"^rejoindb_process_start_time_seconds\S* (\S+)$", re.MULTILINE)


def read_addresses(file):
    """Returns (host, port) by name."""
    lines = (line.partition("#")[0].split() for line in Path(file).read_text().splitlines())
    addresses = ((name, address.rpartition(":")) for name, address in filter(None, lines))
    return {name: (host, int(port)) for name, (host, _, port) in addresses}


def parse_name(name):
    """Returns the cluster name, the group (None for a witness process) and the index."""
    cluster, group, index = name.rsplit("-", 2)
    return cluster, None if group == "witness" else int(group), int(index)


def draw_fraction(*labels):
    """Returns a number in [0, 1) that depends only on labels, so every machine draws the same."""
    return int.from_bytes(hashlib.sha256(repr(labels).encode()).digest()[:6], "big") / 2**48


def wait_until_stopped(process_id):
    """SIGSTOP is asynchronous, and a thread first completes its disk write."""

    def is_stopped(thread):
        try:
            return (thread / "stat").read_text().rpartition(")")[2].split()[0] in "TZX"
        except (FileNotFoundError, ProcessLookupError):
            return True

    while not all(map(is_stopped, Path(f"/proc/{process_id}/task").iterdir())):
        time.sleep(STOP_POLL_INTERVAL_SECONDS)


def sleep_until(epoch_seconds):
    time.sleep(max(0, epoch_seconds - time.time()))


def run_for_each(items, action):
    with ThreadPoolExecutor(max(1, len(items))) as executor:
        list(executor.map(action, items))


class Machine:
    """Starts and stops this host's processes, which outlive the command that starts them."""

    def __init__(self, options):
        self.launcher = options.launcher
        self.config_file = options.config
        self.host = options.host
        self.volume_directory = options.volumes
        self.state_directory = options.state
        self.state_directory.mkdir(parents=True, exist_ok=True)
        self.address_file = options.config.parent / "addresses"
        self.addresses = read_addresses(self.address_file)
        self.deadline = math.inf  # No wait lasts beyond this time, in seconds since the epoch.
        tls = tomllib.loads(options.config.read_text("utf-8-sig")).get("tls", {})
        self.ca_file = options.config.parent / tls.get("ca_file", "tls/ca.crt") if tls.get("enabled") else None
        tls_context = self.ca_file and ssl.create_default_context(cafile=self.ca_file)
        # No proxy from the environment may stand between a machine and a probe.
        self.http = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls_context)
        )

    def list_names(self):
        return [name for name, (host, _) in self.addresses.items() if host == self.host]

    def log_action(self, action):
        with open(self.state_directory / "actions.log", "a") as log:
            print(f"{time.time():.3f} {action}", file=log)

    def publish_addresses(self):
        """Replaces the address file atomically, also if several hosts share it."""
        staged_file = Path(f"{self.address_file}.{self.host}")
        staged_file.write_text("".join(f"{name} {host}:{port}\n" for name, (host, port) in self.addresses.items()))
        staged_file.replace(self.address_file)
        self.log_action("publish addresses")

    def create_command(self, name):
        kind = "witness" if parse_name(name)[1] is None else "replica"
        host, port = self.addresses[name]
        command = [self.launcher, kind, "--config", self.config_file, "--name", name]
        return command + ["--volume", self.get_volume(name), "--listen", f"{host}:{port}"]

    def get_volume(self, name):
        """The volume is NAME, unless the symbolic link NAME.attached points to another."""
        link = self.volume_directory / f"{name}.attached"
        return self.volume_directory / (link.readlink() if link.is_symlink() else name)

    def get_log_file(self, name):
        return self.state_directory / f"{name}.log"

    def compute_timeout(self):
        return max(0, min(PROBE_TIMEOUT_SECONDS, self.deadline - time.time()))

    def start_process(self, name):
        command = self.create_command(name)
        with open(self.get_log_file(name), "a") as log:
            process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, process_group=0
            )
        (self.state_directory / f"{name}.pid").write_text(str(process.pid))
        self.log_action(f"start {name}")

    def find_process_id(self, name):
        """Returns None unless the recorded id still belongs to a process of this name."""
        try:
            process_id = int((self.state_directory / f"{name}.pid").read_text())
            arguments = Path(f"/proc/{process_id}/cmdline").read_bytes().split(b"\0")
        except OSError:
            return None
        return process_id if name.encode() in map(os.path.basename, arguments) else None

    def stop_process(self, name, signal_number):
        process_id = self.find_process_id(name)
        if process_id is not None:
            self.log_action(f"{signal.Signals(signal_number).name} {name}")
            self.signal_and_wait(name, process_id, signal_number)

    def signal_and_wait(self, name, process_id, signal_number):
        descriptor = os.pidfd_open(process_id)
        signal.pidfd_send_signal(descriptor, signal_number)
        timeout = None if signal_number == signal.SIGKILL else self.compute_timeout()
        has_exited = select.select([descriptor], [], [], timeout)[0]
        os.close(descriptor)
        if not has_exited:
            raise TimeoutError(f"{name} has not exited after {timeout:.0f} s")

    @contextmanager
    def leave_zombie(self, name):
        """Pauses the process and attaches a clone of its volume. Afterwards it resumes, and must exit by itself."""
        process_id, volume = self.find_process_id(name), self.get_volume(name)
        self.log_action(f"SIGSTOP {name}")
        os.kill(process_id, signal.SIGSTOP)
        wait_until_stopped(process_id)
        clone = shutil.copytree(volume, self.volume_directory / f"{name}.{process_id}")
        link = self.volume_directory / f"{name}.attached"
        link.unlink(missing_ok=True)
        link.symlink_to(clone.name)
        yield
        self.signal_and_wait(f"the zombie of {name}", process_id, signal.SIGCONT)
        self.log_action(f"zombie-exit {name}")
        shutil.rmtree(volume)

    @contextmanager
    def pause_processes(self, names):
        process_ids = list(filter(None, map(self.find_process_id, names)))
        try:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGSTOP)
            yield
        finally:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGCONT)

    def save_volume(self, name):
        """Takes a crash-consistent copy, for a later rollback. The process pauses meanwhile."""
        if (process_id := self.find_process_id(name)) is not None:
            shutil.rmtree(self.get_saved_volume(name), ignore_errors=True)
            with self.pause_processes([name]):
                wait_until_stopped(process_id)
                shutil.copytree(self.get_volume(name), self.get_saved_volume(name))

    def get_saved_volume(self, name):
        return self.state_directory / f"{name}.saved"

    def damage_volume(self, name):
        """Rolls the volume back to its saved copy if there is one, and otherwise empties it."""
        volume = self.get_volume(name)
        shutil.rmtree(volume, ignore_errors=True)
        if self.get_saved_volume(name).exists():
            shutil.copytree(self.get_saved_volume(name), volume)
            shutil.rmtree(self.get_saved_volume(name))
            self.log_action(f"roll-back {name}")
        else:
            self.log_action(f"wipe {name}")

    def fetch_page(self, name, path):
        host, port = self.addresses[name]
        scheme = "https" if self.ca_file else "http"
        with self.http.open(f"{scheme}://{host}:{port + HTTP_PORT_OFFSET}{path}", timeout=5) as response:
            return response.read().decode()

    def wait_for_page(self, name, path, interval_seconds, is_expected=lambda page: True):
        timeout = self.compute_timeout()
        deadline = time.monotonic() + timeout
        while True:
            failure = None
            try:
                if is_expected(page := self.fetch_page(name, path)):
                    return page
            except (OSError, HTTPException) as error:
                failure = error
            if time.monotonic() > deadline:
                raise TimeoutError(f"{path} of {name} is not as expected after {timeout:.0f} s") from failure
            time.sleep(interval_seconds)

    def wait_for_probe(self, name, probe, interval_seconds=PROBE_INTERVAL_SECONDS):
        self.wait_for_page(name, f"/probes/{probe}", interval_seconds)

    def wait_until_ready(self, name):
        self.wait_for_probe(name, "ready", 0.25)

    def wait_until_safe_to_stop(self, name, predecessors, epoch_seconds):
        """Also waits until predecessors, on any machine, are ready processes that started after epoch_seconds."""

        def is_restarted(metrics):
            return float(START_TIME.search(metrics)[1]) > epoch_seconds

        def wait_until_restarted(other):
            self.wait_for_page(other, "/metrics", RESTART_POLL_INTERVAL_SECONDS, is_restarted)
            self.wait_for_probe(other, "ready", RESTART_POLL_INTERVAL_SECONDS)
            self.log_action(f"seen-ready {other}")

        run_for_each(predecessors, wait_until_restarted)
        self.wait_for_probe(name, "safe-to-stop", RESTART_POLL_INTERVAL_SECONDS)
