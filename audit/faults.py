"""Faults within the documented bound. Each starts on a healthy cluster and hits the leader."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from . import keys, large_values, volumes, workloads
from .client import Client
from .cluster import WITNESS_NAME, wait_until
from .event_logs import EventLogs

INVALID_CONFIGURATION_EXIT_CODE = 2
SUPERSEDED_EXIT_CODE = 5
MAX_RECOVERY_COUNT = 10
MAX_KILL_COUNT = 4


def kill_two(injector):
    names = injector.list_leader_first()[:2]
    injector.cluster.stop_members(names)
    injector.wait_for_write()
    injector.cluster.start_members(names)


def terminate_leader(injector):
    names = injector.list_leader_first()[:1]
    injector.cluster.stop_members(names, signal.SIGTERM)
    injector.cluster.start_members(names)


def restart_in_turn(injector):
    """A rolling restart, in which every leader hands over."""
    for name in injector.list_leader_first() + injector.list_witnesses():
        injector.cluster.stop_members([name], signal.SIGTERM)
        injector.cluster.start_members([name])
        injector.cluster.wait_until_ready([name])


def move_leader(injector):
    for _ in range(4):
        injector.cluster.run_tool("move-leader", injector.list_leader_first()[1])


def interrupt_largest_writes(injector):
    """Stops the leader at a random point of a write of the largest size, which is then retried."""
    cluster = injector.cluster
    client = Client(cluster, injector.history, timeout_seconds=20)

    def write_and_read():
        key = injector.random.choice(keys.STRING_REGISTER_KEYS)
        label = large_values.create_label(large_values.MAXIMUM_BYTE_COUNT)
        write = client.retry_command("RJ.ONCE", key, f"token-{label}", "SET", key, label)
        client.retry_command("GET", key)
        return write.end - write.start

    for signal_number in [signal.SIGKILL, signal.SIGTERM] * 2:
        write_seconds = write_and_read()
        names = injector.list_leader_first()[:1]
        with ThreadPoolExecutor(1) as executor:
            write = executor.submit(write_and_read)
            time.sleep(injector.random.uniform(0.2, 1) * write_seconds)
            cluster.stop_members(names, signal_number)
            cluster.start_members(names)
            write.result()
        cluster.wait_until_ready(names)
    client.close()


def pause_leader(injector):
    for _ in range(3):
        names = injector.list_leader_first()[:1]
        injector.cluster.signal_members(names, signal.SIGSTOP)
        time.sleep(injector.random.choice([0.3, 0.6, 2.5]))
        injector.cluster.signal_members(names, signal.SIGCONT)
        injector.wait_for_write()


def pause_majority(injector):
    names = injector.list_leader_first()[2:]
    injector.cluster.signal_members(names, signal.SIGSTOP)
    time.sleep(0.1)
    with injector.expect_no_service("lost_quorum", injector.cluster.list_members()):
        time.sleep(2)
    injector.cluster.signal_members(names, signal.SIGCONT)


def pause_majority_briefly(injector):
    """The leader stops serving, and resumes in the same term with writes of unknown outcome."""
    cluster = injector.cluster
    kept_term_count = 0
    for _ in range(4):
        _, leader, *paused_names = injector.list_leader_first()
        # A process that has seen a silence or a recovery has a longer election timeout.
        cluster.stop_members([leader])
        cluster.start_members([leader])
        cluster.wait_until_ready([leader])
        cluster.run_tool("move-leader", leader)
        injector.wait_for_write()
        term = cluster.read_metric(leader, "rejoindb_term{")
        cluster.signal_members(paused_names, signal.SIGSTOP)
        wait_until(
            lambda: cluster.read_metric(leader, "rejoindb_serving{") == [0],
            f"{leader} stops serving",
        )
        cluster.signal_members(paused_names, signal.SIGCONT)
        injector.wait_for_write()
        kept_term_count += cluster.read_metric(leader, "rejoindb_term{") == term
    injector.record_observation("slow_quorum_keeps_term", "any pause", True, kept_term_count > 0)


def resume_deposed_minority(injector):
    """A deposed leader still hears one follower, and has open connections to the paused others."""
    cluster = injector.cluster
    names = injector.list_leader_first() + injector.list_witnesses()
    cluster.signal_members(names[:2], signal.SIGSTOP)
    injector.wait_for_write()
    time.sleep(0.5)
    cluster.signal_members(names[2:], signal.SIGSTOP)
    time.sleep(0.1)
    with injector.expect_no_service("lost_quorum", cluster.list_members()):
        cluster.signal_members(names[:2], signal.SIGCONT)
        time.sleep(4)
    cluster.signal_members(names[2:], signal.SIGCONT)


def wipe_and_corrupt(injector):
    cluster = injector.cluster
    wiped, corrupted = injector.random.sample(injector.list_leader_first()[:2], 2)
    cluster.stop_members([wiped, corrupted])
    cluster.volumes[wiped] = volumes.create_empty_volume(cluster)
    volumes.corrupt_volume(cluster.volumes[corrupted])
    cluster.start_members([wiped, corrupted])
    cluster.wait_until_ready([wiped, corrupted])
    # Corruption is found only when it is read. The digest reads every row, and may be incomplete.
    cluster.run_tool("verify", "--group", 0, check=False)


def clone_running_leader(injector, is_paused=False):
    cluster = injector.cluster
    name = cluster.find_leader()
    zombie = cluster.processes[name]
    cluster.volumes[name] = volumes.copy_volume(cluster, name)
    if not is_paused:
        zombie.send_signal(signal.SIGCONT)
    cluster.change_address(name)
    cluster.start_members([name])
    cluster.wait_until_ready([name])
    injector.wait_for_write()
    zombie.send_signal(signal.SIGCONT)
    injector.record_observation("zombie_exits", name, SUPERSEDED_EXIT_CODE, zombie.wait(60))


def clone_paused_leader(injector):
    clone_running_leader(injector, is_paused=True)


def share_volume(injector):
    cluster = injector.cluster
    name = cluster.find_leader()
    lock_holder = cluster.processes[name]
    cluster.change_address(name)
    with injector.expect_no_service("unproven_process", [name]):
        cluster.start_members([name])
        cluster.wait_for_state(name, "waiting_for_lock")
    lock_holder.kill()


def swap_volumes(injector, names, restarted_names):
    """Exchanges the volumes of two `names` during a restart, then replaces them by empty ones."""
    cluster = injector.cluster
    cluster.stop_members(restarted_names)
    cluster.volumes.update(zip(names, [cluster.volumes[name] for name in reversed(names)]))
    digests = [volumes.compute_digest(cluster.volumes[name]) for name in names]
    with injector.expect_no_service("unproven_process", names):
        injector.start_in_random_order(restarted_names)
        for name in names:
            cluster.wait_for_state(name, "refused")
        injector.wait_for_write()
        cluster.stop_members(names, signal.SIGTERM)
    for name, digest in zip(names, digests):
        actual_digest = volumes.compute_digest(cluster.volumes[name])
        injector.record_observation("refused_volume_unchanged", name, digest, actual_digest)
        cluster.volumes[name] = volumes.create_empty_volume(cluster)
    cluster.start_members(names)


def swap_across_groups(injector):
    names = [injector.cluster.find_leader(), injector.cluster.list_members(group=1)[0]]
    swap_volumes(injector, names, names)


def swap_in_cold_restart(injector):
    names = injector.list_leader_first()
    swap_volumes(injector, names[:2], names + injector.list_witnesses())


def restart_site(injector):
    names = list(injector.cluster.ports)
    injector.cluster.stop_members(names)
    injector.start_in_random_order(names)


def restart_without_observers(injector):
    """Group 0 has all its volumes, but waits for a majority of its observers in group 1."""
    cluster = injector.cluster
    members, observers = cluster.list_members(), cluster.list_members(group=1)
    cluster.stop_members(list(cluster.ports))
    with injector.expect_no_service("recovery_waits", members):
        injector.start_in_random_order(members + injector.list_witnesses() + observers[:2])
        injector.wait_in_refusal(members)
    cluster.start_members(observers[2:])


def restart_during_recovery(injector):
    """Kills members in a recovery that needs no operator, and in one that needs `declare-lost`."""
    # A trusted witness vouches for one outdated volume.
    vouched_count = len(injector.list_witnesses()) if injector.cluster.trusts_witness else 0
    for rollback_count, declares_loss in [(vouched_count, False), (2, True)]:
        is_interrupted = any(
            interrupt_recovery(injector, rollback_count, declares_loss)
            for _ in range(MAX_RECOVERY_COUNT)
        )
        injector.record_observation(
            "recovery_survives_kills", f"a kill with {rollback_count} rollbacks", True, is_interrupted
        )


def interrupt_recovery(injector, rollback_count, declares_loss):
    """Restarts group 0 with volumes of an earlier generation. Returns whether a kill was in time."""
    cluster = injector.cluster
    names = injector.list_leader_first()
    rolled_back_names = names[:rollback_count]
    snapshots = volumes.take_snapshots(cluster, rolled_back_names)
    cluster.stop_members(rolled_back_names)
    cluster.start_members(rolled_back_names)
    injector.wait_until_repaired()
    cluster.stop_members(names)
    cluster.volumes.update(snapshots)
    cluster.start_members(names)
    with ThreadPoolExecutor(1) as executor:
        # A restart forgets a declaration, so this repeats it until the group is ready.
        recovery = executor.submit(
            injector.declare_awaited_volumes_lost, rolled_back_names if declares_loss else []
        )
        is_interrupted = kill_during_recovery(injector, names)
        recovery.result()
    injector.wait_until_repaired()
    return is_interrupted


def kill_during_recovery(injector, names):
    """Kills members after each Prepare, and returns whether a kill preceded the first proven voter."""
    cluster = injector.cluster
    logs = EventLogs(cluster, names)
    for kill_index in range(MAX_KILL_COUNT):
        wait_until(
            lambda: logs.read_event_kinds() & {"RECOVERY_PREPARE_STARTED", "PROVEN"},
            "a recovery starts",
            interval_seconds=0.001,
        )
        victims = injector.random.sample(names, injector.random.randint(1, 3))
        cluster.signal_members(victims, signal.SIGKILL)
        has_recovered = "PROVEN" in logs.read_event_kinds()
        cluster.stop_members(victims)
        logs.forget_kind("RECOVERY_PREPARE_STARTED")
        cluster.start_members(victims)
        if has_recovered:
            return kill_index > 0
    return True


def hide_last_holder(injector):
    """The example of docs/guarantees.md: after the rollback only one volume has the last writes."""
    cluster = injector.cluster
    names = injector.list_leader_first()
    holder = injector.random.choice(names[:3])
    rolled_back_names = [name for name in names[:3] if name != holder]
    snapshots = volumes.take_snapshots(cluster, rolled_back_names)
    injector.wait_until_two_voters_are_spare()
    cluster.signal_members(names[3:], signal.SIGSTOP)
    injector.wait_for_write(names[0])
    time.sleep(0.5)
    cluster.stop_members(names + injector.list_witnesses())
    cluster.volumes.update(snapshots)
    with injector.expect_no_service("recovery_waits", names):
        injector.start_in_random_order(rolled_back_names + names[3:] + injector.list_witnesses())
        injector.wait_in_refusal(rolled_back_names + names[3:])
    cluster.start_members([holder])


def lose_member(injector):
    """A follower misses a cold restart. The trusted witness or `declare-lost` stands in for it."""
    cluster = injector.cluster
    *survivors, lost_name = injector.list_leader_first()
    cluster.stop_members([*survivors, lost_name, *injector.list_witnesses()])
    if cluster.trusts_witness:
        injector.start_in_random_order([*survivors, WITNESS_NAME])
    else:
        with injector.expect_no_service("recovery_waits", survivors):
            injector.start_in_random_order(survivors + injector.list_witnesses())
            injector.wait_in_refusal(survivors)
        cluster.run_tool("declare-lost", lost_name)
    injector.wait_for_write()
    cluster.volumes[lost_name] = volumes.create_empty_volume(cluster)
    cluster.start_members([lost_name])


def wipe_two_in_cold_restart(injector):
    """No intact witness vouches for the empty volumes, so the group waits for a declaration."""
    cluster = injector.cluster
    members = injector.list_leader_first()
    names = members + injector.list_witnesses()
    cluster.stop_members(names)
    for name in (names[0], names[-1]):
        cluster.volumes[name] = volumes.create_empty_volume(cluster)
    with injector.expect_no_service("recovery_waits", members):
        injector.start_in_random_order(names)
        injector.wait_in_refusal(members)
    injector.declare_volumes_lost([name for name in (names[0], names[-1]) if name in members])


def edit_layout(injector):
    """The leader, and then its whole group, restarts with another number of groups."""
    cluster = injector.cluster
    members = injector.list_leader_first()
    lines = injector.random.sample(["groups = 1", "groups = 3"], 2)
    for names, line in zip([members[:1], members], lines):
        cluster.stop_members(names)
        with injector.expect_no_service("unproven_process", names):
            cluster.start_members(names, cluster.write_edited_config(line))
            for name in names:
                process = cluster.processes[name]
                cluster.misconfigured_processes.add(process)
                wait_until(
                    lambda: process.poll() is not None or cluster.is_ready(name),
                    f"{name} exits or is proven",
                )
                injector.record_observation(
                    "layout_is_fixed", name, INVALID_CONFIGURATION_EXIT_CODE, process.poll()
                )
            cluster.stop_members(names)
        cluster.start_members(names)
        injector.wait_until_repaired()


def edit_token_window(injector):
    """A leader whose file has a shorter window keeps a token for more than two such windows."""
    cluster = injector.cluster
    window_seconds = 10
    name = injector.list_leader_first()[1]
    cluster.stop_members([name])
    cluster.start_members(
        [name], cluster.write_edited_config(f'token_window = "{window_seconds}s"')
    )
    cluster.wait_until_ready([name])
    cluster.run_tool("move-leader", name)
    client = Client(cluster, injector.history)
    key, element = keys.choose_key("list"), workloads.create_element()
    client.retry_command("RJ.ONCE", key, element, "APPEND", key, element)
    time.sleep(2 * window_seconds + 1)
    client.retry_command("RJ.ONCE", key, element, "APPEND", key, element)
    client.close()
    cluster.stop_members([name])
    cluster.start_members([name])


FAULTS = [
    kill_two,
    terminate_leader,
    restart_in_turn,
    move_leader,
    interrupt_largest_writes,
    pause_leader,
    pause_majority,
    pause_majority_briefly,
    resume_deposed_minority,
    wipe_and_corrupt,
    clone_running_leader,
    clone_paused_leader,
    share_volume,
    swap_across_groups,
    swap_in_cold_restart,
    restart_site,
    restart_without_observers,
    restart_during_recovery,
    hide_last_holder,
    lose_member,
    wipe_two_in_cold_restart,
    edit_layout,
    edit_token_window,
]
