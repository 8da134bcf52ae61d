"""Faults within the documented bound that need a saturating load of bulk writes."""

import signal
import time

from . import volumes
from .cluster import wait_until
from .faults import swap_volumes
from .load import create_bulk_load

# More than a leader queues, at 6.4 MB each.
OVERLOAD_CONNECTION_COUNT = 32
LARGE_VOLUME_BYTE_COUNT = 250_000_000
MEMBERSHIP_INDEX_PATTERN = "data-*/log/memberships"


def overload_leader(injector):
    """The leader is killed, and its successor terminated, while they refuse writes as overload."""
    cluster = injector.cluster
    with create_bulk_load(cluster, injector.history, OVERLOAD_CONNECTION_COUNT):
        for signal_number in (signal.SIGKILL, signal.SIGTERM):
            injector.wait_for_requests(
                lambda request: request.is_overload_refusal, 1000, "refusals as overload"
            )
            names = injector.list_leader_first()[:1]
            cluster.stop_members(names, signal_number)
            cluster.start_members(names)


def slow_followers(injector):
    """Two followers lag, so commits are slowed. The next quorum needs both of them."""
    cluster = injector.cluster
    names = injector.list_leader_first()
    with create_bulk_load(cluster, injector.history):
        for _ in range(80):
            cluster.signal_members(names[3:], signal.SIGSTOP)
            time.sleep(0.17)  # Below timing.election_timeout, so they count as responsive.
            cluster.signal_members(names[3:], signal.SIGCONT)
            time.sleep(0.03)
        cluster.stop_members(names[:2])
        injector.wait_for_write()
        cluster.start_members(names[:2])
        cluster.wait_until_ready(names)


def corrupt_long_log(injector):
    """A cold restart on long unflushed logs, with two corrupt segments and one corrupt index."""
    cluster = injector.cluster
    start_time = time.time()

    def list_indexed_members():
        return [
            name
            for name in cluster.list_members()
            for path in cluster.volumes[name].glob(MEMBERSHIP_INDEX_PATTERN)
            if path.stat().st_mtime > start_time
        ]

    with create_bulk_load(cluster, injector.history):
        wait_until(lambda: len(list_indexed_members()) >= 3, "3 unflushed logs exceed 64 MiB")
        names = cluster.list_members() + injector.list_witnesses()
        cluster.stop_members(names)
    *corrupted_names, intact_name = injector.random.sample(list_indexed_members(), 3)
    for name in corrupted_names:
        segment = volumes.find_previous_segment(cluster.volumes[name])
        volumes.corrupt_file(segment, segment.stat().st_size // 2)
    for path in cluster.volumes[intact_name].glob(MEMBERSHIP_INDEX_PATTERN):
        path.write_bytes(path.read_bytes()[::-1])
    injector.start_in_random_order(names)
    injector.declare_awaited_volumes_lost(corrupted_names)
    cluster.wait_until_ready(names)
    cluster.run_tool("verify", "--group", 0, check=False)  # Waits for each replay to end or fail.
    is_set_aside = "VOLUME_CORRUPT" in cluster.log_paths[intact_name].read_text()
    injector.record_observation("corrupt_index_is_ignored", intact_name, False, is_set_aside)


def swap_and_roll_back(injector):
    """Only two swapped volumes have the last writes, and they take long to verify."""
    cluster = injector.cluster
    with create_bulk_load(cluster, injector.history):
        injector.wait_for_bulk_writes(LARGE_VOLUME_BYTE_COUNT)
    names = injector.list_leader_first()
    lagging_names = names[4:] + injector.list_witnesses()
    # The other group's watermark would refuse a recovery that lacks the writes, so it must miss them.
    other_names = cluster.list_members(group=1)
    cluster.stop_members(other_names)
    snapshots = volumes.take_snapshots(cluster, names[2:4])
    injector.wait_until_two_voters_are_spare()
    cluster.signal_members(lagging_names, signal.SIGSTOP)
    injector.wait_for_write(names[0])
    time.sleep(0.5)
    cluster.stop_members(names + injector.list_witnesses())
    cluster.volumes.update(snapshots)
    with injector.expect_no_service("recovery_waits", names):
        cluster.start_members(names[2:4] + lagging_names)
        injector.wait_in_refusal(names[2:])
        cluster.start_members(other_names)
        injector.wait_in_refusal(other_names)
    swap_volumes(injector, names[:2], names[:2])


FAULTS = [overload_leader, slow_followers, corrupt_long_log, swap_and_roll_back]
