"""How each system of a slice is started, initialized and loaded, and what its log says."""

import json
import math
import os
import re
import shutil
import socket
import subprocess
import time
from collections import defaultdict
from datetime import datetime

from machine import Machine, parse_name, run_for_each

LOG_POLL_INTERVAL_SECONDS = 0.25
TIMESTAMP = re.compile(r"\d{4}-\d\d-\d\dT[\d:.]+(?:Z|[+-][\d:]+)")
DRIVER_CLASS = "io.rejoindb.benchmarks.DriverMain"
STOCK_CLIENTS = {"lettuce", "jedis"}


class SliceMachine(Machine):
    """One machine's processes of one system. options.bundle is what `slice.py prepare` wrote."""

    ELECTION_MESSAGE: str
    ONE_CLIENT_SETTINGS = {}

    def __init__(self, options):
        super().__init__(options)
        self.bundle = options.bundle

    def create_java_command(self, profile, class_path, *arguments):
        """class_path precedes the bundle's own build."""
        scripts = self.bundle / "tool/scripts"
        command = ["sh", "-c", '. "$0"; exec "$JAVA_HOME/bin/java" "$@"', scripts / "find-jdk.sh"]
        command += [f"@{scripts}/jvm/common.options", f"@{scripts}/jvm/{profile}.options"]
        return command + ["-cp", os.pathsep.join(map(str, [*class_path, self.bundle / "tool/lib/*"])), *arguments]

    def create_driver_command(self, profile, *arguments):
        quiet_option = "-Dorg.slf4j.simpleLogger.defaultLogLevel=error"
        return self.create_java_command(profile, [self.bundle / "drivers/*"], quiet_option, DRIVER_CLASS, *arguments)

    def run_program(self, log_name, command):
        log_file = self.get_log_file(log_name)
        timeout = None if math.isinf(self.deadline) else self.deadline - time.time()
        try:
            with open(log_file, "a") as log:
                exit_code = subprocess.run(list(map(str, command)), stdout=log, stderr=log, timeout=timeout).returncode
        except subprocess.TimeoutExpired:
            raise TimeoutError(f"{log_name} has not exited after {timeout:.0f} s; see {log_file}") from None
        if exit_code != 0:
            raise ChildProcessError(f"{log_name} exited with {exit_code}; see {log_file}")

    def list_elections(self):
        """Returns the time and the name for each time that a process of this machine became a leader."""
        return [
            (datetime.fromisoformat(TIMESTAMP.search(line)[0]).timestamp(), name)
            for name in self.list_names()
            for line in self.get_log_file(name).read_text(errors="replace").splitlines()
            if self.ELECTION_MESSAGE in line
        ]


class RejoinMachine(SliceMachine):
    ELECTION_MESSAGE = "event=BECAME_LEADER"

    def initialize_groups(self):
        if any(parse_name(name)[1:] == (0, 0) for name in self.list_names()):
            self.run_program("init", [self.launcher, "init", "--config", self.config_file])

    def create_load_command(self):
        """Every build gets the same generator, around its own Java client."""
        libraries = self.launcher.parent / "lib"
        client_jars = [*libraries.glob("rejoindb-client-*.jar"), *libraries.glob("rejoindb-resp-*.jar")]
        return self.create_java_command("load", client_jars, "io.rejoindb.cli.Main", "bench", "--client-threads", 1)


class PeerMachine(SliceMachine):
    """Another system, whose members take the names and addresses of RejoinDB's replicas."""

    PROGRAM: str
    READY_MESSAGE: str

    def __init__(self, options):
        super().__init__(options)
        self.addresses = {name: address for name, address in self.addresses.items() if parse_name(name)[1] is not None}
        self.tls_directory = self.config_file.parent / "tls"
        self.log_offsets = {}

    @classmethod
    def is_installed(cls):
        return shutil.which(cls.PROGRAM) is not None

    def start_process(self, name):
        (self.volume_directory / name).mkdir(mode=0o700, exist_ok=True)
        self.get_log_file(name).touch()
        self.log_offsets[name] = self.get_log_file(name).stat().st_size
        super().start_process(name)

    def wait_until_ready(self, name):
        deadline = time.monotonic() + self.compute_timeout()
        while self.READY_MESSAGE.encode() not in self.get_log_file(name).read_bytes()[self.log_offsets[name] :]:
            time.sleep(LOG_POLL_INTERVAL_SECONDS)
            if time.monotonic() > deadline or self.find_process_id(name) is None:
                raise TimeoutError(f"{name} has not become ready; see {self.get_log_file(name)}")

    def wait_until_safe_to_stop(self, name, predecessors, epoch_seconds):
        """These systems have no such probe. The report rejects a run in which two restarts of a group overlap."""


class EtcdMachine(PeerMachine):
    """On SIGTERM, a leader transfers its leadership."""

    PROGRAM = "etcd"
    ELECTION_MESSAGE = "became leader at term"
    READY_MESSAGE = "ready to serve client requests"
    ONE_CLIENT_SETTINGS = {"leader-only": "true"}

    def create_command(self, name):
        scheme = "https" if self.ca_file else "http"
        host, port = self.addresses[name]
        peers = [
            f"{other}={scheme}://{other_host}:{other_port + 1}"
            for other, (other_host, other_port) in self.addresses.items()
            if parse_name(other)[1] == parse_name(name)[1]
        ]
        settings = {
            "name": name,
            "data-dir": self.volume_directory / name,
            "listen-client-urls": f"{scheme}://{socket.gethostbyname(host)}:{port}",
            "advertise-client-urls": f"{scheme}://{host}:{port}",
            "listen-peer-urls": f"{scheme}://{socket.gethostbyname(host)}:{port + 1}",
            "initial-advertise-peer-urls": f"{scheme}://{host}:{port + 1}",
            "initial-cluster": ",".join(peers),
            "quota-backend-bytes": str(8 << 30),
        }
        for prefix in ("", "peer-") if self.ca_file else ():
            settings[f"{prefix}cert-file"] = self.tls_directory / "tls.crt"
            settings[f"{prefix}key-file"] = self.tls_directory / "tls.key"
            settings["peer-trusted-ca-file"] = self.ca_file
        return [self.PROGRAM, *(word for key, value in settings.items() for word in (f"--{key}", value))]

    def initialize_groups(self):
        """The members' command lines create the groups."""

    def create_load_command(self):
        return self.create_driver_command("load", "load", "etcd", "--attempt-timeout", "200ms")


class MongoMachine(PeerMachine):
    """On SIGTERM, a primary steps down and hands over. Every member then drains its clients for 15 s."""

    PROGRAM = "mongod"
    ELECTION_MESSAGE = '"newState":"PRIMARY","oldState"'
    READY_MESSAGE = '"newState":"SECONDARY","oldState"'
    # The defaults are 10 s and 2 s. With chaining, a majority can be two hops from the primary.
    REPLICA_SET_SETTINGS = {"electionTimeoutMillis": 2000, "heartbeatIntervalMillis": 500, "chainingAllowed": False}

    def create_command(self, name):
        host, port = self.addresses[name]
        command = [self.PROGRAM, "--replSet", f"group-{parse_name(name)[1]}", "--dbpath", self.volume_directory / name]
        command += ["--bind_ip", host, "--port", str(port), "--nounixsocket", "--quiet", "--slowms", "10000"]
        command += ["--wiredTigerCacheSizeGB", "2", "--oplogSize", "990"]  # The defaults assume a whole machine.
        if self.ca_file:
            command += ["--tlsMode", "requireTLS", "--tlsCertificateKeyFile", self.tls_directory / "tls.pem"]
            command += ["--tlsCAFile", self.ca_file, "--tlsAllowConnectionsWithoutCertificates"]
        return command

    def initialize_groups(self):
        command = self.create_driver_command("tool", "init-mongodb", "--config", self.config_file)
        command += ["--settings", json.dumps(self.REPLICA_SET_SETTINGS)]
        members = [parse_name(name) for name in self.select_primaries()[self.host]]
        run_for_each(members, lambda member: self.run_program("init", [*command, member[1], "--first-member", member[2]]))

    def select_primaries(self):
        """Returns names by host. MongoDB does not spread its primaries over the machines by itself."""
        names_by_group, primaries = defaultdict(list), defaultdict(list)
        for name in self.addresses:
            names_by_group[parse_name(name)[1]].append(name)
        for names in names_by_group.values():
            primary = min(names, key=lambda name: len(primaries[self.addresses[name][0]]))
            primaries[self.addresses[primary][0]].append(primary)
        return primaries

    def create_load_command(self):
        return self.create_driver_command("load", "load", "mongodb")


PEERS = {"etcd": EtcdMachine, "mongodb": MongoMachine}
