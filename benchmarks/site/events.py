"""One machine's share of each site-wide event. Machines agree through clocks, the seed and HTTP probes."""

import re
import shutil
import signal
import time

from machine import (
    PORTS_PER_PROCESS,
    RESTART_POLL_INTERVAL_SECONDS,
    draw_fraction,
    parse_name,
    read_addresses,
    run_for_each,
    sleep_until,
)

# The end of a round is left free, so that its last restart is over before the next round begins.
ACTIVE_SHARE_OF_ROUND = 0.8
GROUP_LABEL = re.compile(r'\bgroup="(\d+)"')


def is_damaged(name, options):
    """Selects at most one replica of a group, which keeps an event within the fault bound."""
    _, group, index = parse_name(name)
    share = options.damaged_share
    return group is not None and 0 <= draw_fraction(options.seed, "damage", group) - index * share < share


def is_lost(host, options):
    return draw_fraction(options.seed, "lost", host) < options.lost_share


def plan_zombie_replacements(machine, options):
    """Returns the new address of each replica that leaves a zombie at its old one."""
    ports = [port for _, port in machine.addresses.values()]
    port_offset = max(ports) - min(ports) + PORTS_PER_PROCESS
    return {
        name: (host, port + port_offset)
        for name, (host, port) in machine.addresses.items()
        if parse_name(name)[1] is not None
        and not is_damaged(name, options)
        and draw_fraction(options.seed, "zombie", name) < options.zombie_share
    }


def save_volumes(machine, options):
    """Saves half of the volumes that this seed damages. The other half come back empty."""
    for name in machine.list_names():
        if is_damaged(name, options) and draw_fraction(options.seed, "save", name) < 0.5:
            machine.save_volume(name)


def power_on(machine, options):
    if options.new_addresses:
        machine.addresses = read_addresses(options.new_addresses)
    names = [name for name in options.names or machine.list_names() if not machine.find_process_id(name)]
    if is_lost(machine.host, options) and names:
        machine.log_action("stay down")
        names = []
    for name in names:
        if is_damaged(name, options):
            machine.damage_volume(name)
    sleep_until(options.at)

    def start_in_order(name):
        cluster, group, index = parse_name(name)
        if options.ordered and group is not None and index > 0:
            machine.wait_for_probe(f"{cluster}-{group}-{index - 1}", "started")
        machine.start_process(name)

    run_for_each(names, start_in_order)
    if options.new_addresses:
        sleep_until(options.at + options.address_delay)
        machine.publish_addresses()


def restart_in_rounds(machine, options):
    """Restarts one member of every group in each round, and the witnesses after the last.

    The safe-to-stop probe reserves nothing, so a process also waits for those that precede it in its groups.
    """
    processes = {name: parse_name(name) for name in machine.addresses}
    new_addresses = plan_zombie_replacements(machine, options)
    # Another machine's replica is probed only after its restart.
    machine.addresses |= {name: address for name, address in new_addresses.items() if address[0] != machine.host}
    group_size = 1 + max(index for _, group, index in processes.values() if group is not None)

    def find_round(group, index):
        if not options.random_order:
            return (index + group) % group_size
        order = sorted(range(group_size), key=lambda other: draw_fraction(options.seed, "order", group, other))
        return order.index(index)

    members_by_round = {
        (group, find_round(group, index)): name for name, (_, group, index) in processes.items() if group is not None
    }
    witnesses = sorted(name for name, (_, group, _) in processes.items() if group is None)

    def plan_restart(name):
        """Returns the time of the restart in rounds, and the processes that precede it."""
        _, group, index = processes[name]
        if group is None:
            groups = fetch_groups(machine, name)
            earlier_witnesses = [other for other in witnesses if other < name and groups & fetch_groups(machine, other)]
            return group_size, [members_by_round[group, group_size - 1] for group in groups] + earlier_witnesses
        round_index = find_round(group, index)
        delay = ACTIVE_SHARE_OF_ROUND * draw_fraction(options.seed, "delay", group)
        return round_index + delay, [members_by_round[group, round_index - 1]] if round_index > 0 else []

    def restart_member(name):
        round_number, predecessors = plan_restart(name)
        sleep_until(options.at + round_number * options.round_interval)
        machine.wait_until_safe_to_stop(name, predecessors, options.at)
        if name in new_addresses:
            with machine.leave_zombie(name):
                machine.addresses[name] = new_addresses[name]
                wait_until_rejoined(machine, name)
            return
        is_killed = draw_fraction(options.seed, "kill", name) < options.killed_share
        machine.stop_process(name, signal.SIGKILL if is_killed else signal.SIGTERM)
        if is_damaged(name, options):
            machine.damage_volume(name)
        wait_until_rejoined(machine, name)

    run_for_each(machine.list_names(), restart_member)
    if new_addresses:
        sleep_until(options.at + group_size * options.round_interval)
        machine.publish_addresses()


def fetch_groups(machine, name):
    machine.wait_for_probe(name, "ready", RESTART_POLL_INTERVAL_SECONDS)
    metrics = machine.wait_for_page(name, "/metrics", RESTART_POLL_INTERVAL_SECONDS, GROUP_LABEL.search)
    return set(map(int, GROUP_LABEL.findall(metrics)))


def rejoin_empty(machine, options):
    for name in set(options.names) & set(machine.list_names()):
        sleep_until(options.at)
        machine.stop_process(name, signal.SIGTERM)
        shutil.rmtree(machine.get_volume(name))
        machine.log_action(f"wipe {name}")
        wait_until_rejoined(machine, name)


def wait_until_rejoined(machine, name):
    start_time = time.monotonic()
    machine.start_process(name)
    machine.wait_until_ready(name)
    machine.log_action(f"ready {name} {time.monotonic() - start_time:.2f}")


def pause_processes(machine, options):
    """Silences this machine's processes without closing their connections."""
    sleep_until(options.at)
    with machine.pause_processes(machine.list_names()):
        machine.log_action("pause")
        sleep_until(options.at + options.duration)


def kill_processes(machine, _options):
    run_for_each(machine.list_names(), lambda name: machine.stop_process(name, signal.SIGKILL))
