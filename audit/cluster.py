"""Real processes of one cluster, controlled through the command line, signals and HTTP probes."""

import itertools
import re
import signal
import subprocess
import time
import urllib.error
import urllib.request

from . import clock_faults

WITNESS_NAME = "audit-witness-0"
_opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def wait_until(condition, description, timeout_seconds=90, interval_seconds=0.05):
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"expected within {timeout_seconds} s: {description}")
        time.sleep(interval_seconds)
    return result


class Cluster:
    """`directory` holds cluster.toml, addresses, secrets/, volumes/ and logs/."""

    def __init__(self, launcher, directory):
        self.launcher = launcher
        self.directory = directory
        self.processes = {}
        self.log_paths = {}
        self._started_processes = []
        self.misconfigured_processes = set()
        self._config_path = directory / "cluster.toml"
        lines = (directory / "addresses").read_text().splitlines()
        entries = [line.split() for line in lines if line and not line.startswith("#")]
        self.ports = {name: int(address.rpartition(":")[2]) for name, address in entries}
        self.volumes = {name: directory / "volumes" / name for name in self.ports}
        last_port = max(self.ports.values())
        self._spare_ports = itertools.cycle(range(last_port + 3, last_port + 60, 3))
        (directory / "logs").mkdir()
        self._environment = clock_faults.build_library(directory)

    @property
    def trusts_witness(self):
        return "trust_witness = true" in (self.directory / "cluster.toml").read_text().splitlines()

    @property
    def has_witness(self):
        return WITNESS_NAME in self.ports

    def list_members(self, group=0):
        return [name for name in self.ports if name.startswith(f"audit-{group}-")]

    def list_client_ports(self):
        return [self.ports[name] for name in self.list_members()]

    def read_password(self, user):
        return (self.directory / "secrets" / f"{user}.password").read_text().strip()

    def run_tool(self, *arguments, check=True):
        command = [self.launcher, *map(str, arguments), "--config", self._config_path]
        result = subprocess.run(command, capture_output=True, text=True, timeout=120)
        with open(self.directory / "logs" / "tools.log", "a") as log:
            print(*arguments, "\n", result.stdout, result.stderr, file=log)
        if check and result.returncode != 0:
            raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr}")
        return result.returncode

    def start_members(self, names, config_path=None):
        for name in names:
            log_path = self.directory / "logs" / f"{name}.{len(self._started_processes):03}.log"
            command = [self.launcher, "witness" if name == WITNESS_NAME else "replica"]
            command += ["--config", config_path or self._config_path, "--name", name]
            command += ["--volume", self.volumes[name]]
            with open(log_path, "w") as log:
                self.processes[name] = subprocess.Popen(
                    command, stdout=log, stderr=log, env=self._environment
                )
            self.log_paths[name] = log_path
            self._started_processes.append(self.processes[name])

    def write_edited_config(self, line):
        """Returns a copy of cluster.toml in which `line` replaces the line with the same key."""
        pattern = f"(?m)^(# )?{line.split()[0]} = .*$"
        edited_path = self._config_path.with_name("edited.toml")
        edited_path.write_text(re.sub(pattern, line, self._config_path.read_text()))
        return edited_path

    def signal_members(self, names, signal_number):
        for name in names:
            self.processes[name].send_signal(signal_number)

    def stop_members(self, names, signal_number=signal.SIGKILL):
        self.signal_members(names, signal_number)
        for name in names:
            self.processes[name].wait(60)

    def change_address(self, name):
        self.ports[name] = next(p for p in self._spare_ports if p not in self.ports.values())
        new_file = self.directory / "addresses.new"
        new_file.write_text("".join(f"{n} 127.0.0.1:{p}\n" for n, p in self.ports.items()))
        new_file.replace(self.directory / "addresses")

    def request_http(self, name, path, password=None, body=None):
        """Returns the status and body, or (None, "") if the process does not answer."""
        headers = {"Authorization": f"Bearer {password}"} if password else {}
        url = f"http://127.0.0.1:{self.ports[name] + 2}{path}"
        try:
            with _opener.open(urllib.request.Request(url, body, headers), timeout=5) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()
        except OSError:
            return None, ""

    def read_metric(self, name, series_text):
        """Returns the value of each series whose name and labels contain `series_text`."""
        lines = self.request_http(name, "/metrics")[1].splitlines()
        return [float(line.rpartition(" ")[2]) for line in lines if series_text in line]

    def has_metric(self, name, series_text):
        return 1 in self.read_metric(name, series_text)

    def wait_for_state(self, name, state):
        wait_until(lambda: self.has_metric(name, f'state="{state}"'), f"{name} is {state}")

    def is_ready(self, name):
        return self.request_http(name, "/probes/ready")[0] == 200

    def wait_for_clock_skew(self, name, skew_seconds):
        def is_reported():
            return skew_seconds in map(round, self.read_metric(name, "clock_skew_seconds{"))

        wait_until(is_reported, f"{name} reports a clock skew of {skew_seconds} s")

    def wait_until_ready(self, names):
        for name in names:
            wait_until(lambda: self.is_ready(name), f"{name} is proven")

    def find_leader(self):
        def list_leaders():
            return [n for n in self.list_members() if self.has_metric(n, "rejoindb_serving{")]

        return wait_until(list_leaders, "group 0 has a leader")[0]

    def list_exit_codes(self):
        """Returns the distinct exit codes so far. A signal's is negative."""
        processes = set(self._started_processes) - self.misconfigured_processes
        return sorted({process.poll() for process in processes} - {None})

    def close(self):
        for process in self._started_processes:
            process.kill()
            process.wait()
