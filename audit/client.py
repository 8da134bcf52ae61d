"""A client that records every request, and never sends one again by itself."""

import itertools
import random
import time

from . import large_values
from .history import Request
from .resp import Connection

_connection_ids = itertools.count()


class Client:
    def __init__(self, cluster, history, phase="load", timeout_seconds=2.0):
        self._cluster = cluster
        self._history = history
        self._phase = phase
        self._timeout_seconds = timeout_seconds
        self._connection = None
        self._connection_id = None
        self.port = random.choice(cluster.list_client_ports())

    def run_command(self, *words):
        return self.run_pipeline([words])[0]

    def run_pipeline(self, commands):
        """Returns a Request for each command. Those that could not be sent are not recorded."""
        is_connected = self._connection is not None or self._open_connection()
        start = time.monotonic()
        requests = [
            Request(self._connection_id, self.port, self._phase, list(map(str, command)), start)
            for command in commands
        ]
        if is_connected:
            self._history.requests.extend(requests)
            self._exchange_requests(requests)
        if not all(request.is_successful for request in requests):
            self._handle_failure(requests)
        return requests

    def retry_command(self, *words, timeout_seconds=60):
        """Repeats a read, or a write with a token, until it succeeds."""
        deadline = time.monotonic() + timeout_seconds
        while not (request := self.run_command(*words)).is_successful:
            if time.monotonic() > deadline:
                raise TimeoutError(f"no success within {timeout_seconds} s: {request}")
        return request

    def close(self):
        if self._connection is not None:
            self._connection.close()
            self._connection = None

    def _open_connection(self):
        self._connection_id = next(_connection_ids)
        try:
            self._connection = Connection(self.port, self._timeout_seconds)
            self._connection.send_commands([["AUTH", self._cluster.read_password("application")]])
            if self._connection.read_reply() == "OK":
                return True
        except OSError:
            pass  # The process is down or paused, which is the fault under test.
        self.close()
        return False

    def _exchange_requests(self, requests):
        try:
            self._connection.send_commands(
                list(map(large_values.expand_word, request.command)) for request in requests
            )
            for request in requests:
                reply = self._connection.read_reply()
                request.end = time.monotonic()
                request.reply = large_values.abbreviate_reply(reply)
        except OSError:
            self.close()

    def _handle_failure(self, requests):
        redirects = [request for request in requests if request.error_prefix == "MOVED"]
        if redirects:
            self._switch_port(int(redirects[-1].reply["error"].rpartition(":")[2]))
        elif self._connection is None or requests[-1].error_prefix == "NOTAPPLIED":
            self._switch_port(random.choice(self._cluster.list_client_ports()))
        time.sleep(0.01)

    def _switch_port(self, port):
        self.close()
        self.port = port


class PinnedClient(Client):
    """Ignores redirections and has a long timeout, so that zombies and followers get requests."""

    def __init__(self, cluster, history, name):
        super().__init__(cluster, history, timeout_seconds=30)
        self._name = name
        self.port = cluster.ports[name]

    def _handle_failure(self, requests):
        if self._connection is None:
            self.port = self._cluster.ports[self._name]
        time.sleep(0.03)
