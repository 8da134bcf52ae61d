"""The steps that faults are made of, and the observations that they record."""

import contextlib
import random
import time

from . import keys, volumes, workloads
from .client import Client
from .cluster import WITNESS_NAME, wait_until
from .large_values import PADDING_BYTE_COUNT, PADDING_WORD

# Longer than timing.witness_delay, after which a recovery may go without a member.
REFUSAL_SECONDS = 5


class Injector:
    def __init__(self, cluster, history, seed):
        self.cluster = cluster
        self.history = history
        self.random = random.Random(seed)

    def list_leader_first(self):
        """Returns the data members of group 0: the leader, then the others in random order."""
        leader = self.cluster.find_leader()
        followers = [name for name in self.cluster.list_members() if name != leader]
        return [leader, *self.random.sample(followers, len(followers))]

    def list_witnesses(self):
        return [WITNESS_NAME] if self.cluster.has_witness else []

    def start_in_random_order(self, names):
        for name in self.random.sample(names, len(names)):
            self.cluster.start_members([name])
            time.sleep(self.random.uniform(0, 0.2))

    def wait_for_write(self, first_name=None):
        """Sends the first attempt to `first_name`, so that no paused member delays it."""
        client = Client(self.cluster, self.history)
        if first_name is not None:
            client.port = self.cluster.ports[first_name]
        key, element = keys.choose_key("list"), workloads.create_element()
        client.retry_command("RJ.ONCE", key, element, "APPEND", key, element)
        client.close()

    def wait_until_two_voters_are_spare(self):
        """A long pause costs a member its vote, which its own probe shows only after a delay."""

        def read_spare_counts():
            return {
                count
                for name in self.cluster.list_members()
                for count in self.cluster.read_metric(name, "rejoindb_spare_voters{")
            }

        self.wait_for_write()  # The group now has a current leader, perhaps beside a deposed one.
        wait_until(lambda: read_spare_counts() == {2}, "group 0 has two spare voters")
        self.wait_for_write()  # Commits the last promotion.

    def wait_for_requests(self, condition, request_count, description):
        """Waits until `request_count` requests that are sent from now on satisfy `condition`."""
        requests = self.history.requests
        first_index = len(requests)
        wait_until(
            lambda: sum(map(condition, requests[first_index:])) >= request_count,
            f"{request_count} {description}",
        )

    def wait_for_bulk_writes(self, byte_count):
        self.wait_for_requests(
            lambda request: request.command[-1] == PADDING_WORD and request.is_successful,
            byte_count // PADDING_BYTE_COUNT,
            "bulk writes succeed",
        )

    def wait_until_repaired(self):
        """The documented end of damage: all members vote, and a later entry has committed."""
        self.cluster.wait_until_ready(list(self.cluster.ports))
        self.wait_for_write()
        time.sleep(0.3)
        volumes.delete_detached_volumes(self.cluster)

    def record_observation(self, promise, subject, expected, actual):
        self.history.add_event(
            "observation", promise=promise, subject=subject, expected=expected, actual=actual
        )

    @contextlib.contextmanager
    def expect_no_service(self, promise, names):
        """No data command that starts and ends within the block may succeed on `names`."""
        start = time.monotonic()
        yield
        ports = [self.cluster.ports[name] for name in names]
        self.history.add_event("no_service", promise=promise, ports=ports, start=start)

    def declare_volumes_lost(self, names):
        """Declares the volumes of `names` lost, once a recovery of group 0 waits for them."""
        cluster = self.cluster
        members = cluster.list_members()
        for name in members:
            cluster.wait_for_state(name, "running")
        wait_until(
            lambda: any(cluster.has_metric(name, f'awaited="{names[0]}"') for name in members),
            f"a recovery waits for the volume of {names[0]}",
        )
        cluster.run_tool("declare-lost", *names)

    def declare_awaited_volumes_lost(self, damaged_names):
        """Until group 0 is ready, declares each of `damaged_names` for which a recovery waits."""
        cluster = self.cluster
        members = cluster.list_members()

        def declare_and_probe():
            awaited_names = [
                damaged_name
                for damaged_name in damaged_names
                if any(cluster.has_metric(name, f'awaited="{damaged_name}"') for name in members)
            ]
            if awaited_names:
                cluster.run_tool("declare-lost", *awaited_names, check=False)
            return all(map(cluster.is_ready, members))

        wait_until(declare_and_probe, f"group 0 is ready without the volumes of {damaged_names}")

    def wait_in_refusal(self, names):
        for name in names:
            self.cluster.wait_for_state(name, "running")
        time.sleep(REFUSAL_SECONDS)
