"""The controller's hook after a power loss. Lost machines are fenced, and replacements start on this machine."""

import fcntl
import os

from events import is_lost
from machine import PORTS_PER_PROCESS, read_addresses


def run_action(machine, options):
    with open(machine.state_directory / "hook.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        machine.addresses = read_addresses(machine.address_file)
        detached_file = machine.state_directory / "detached"
        detached_file.touch()
        match os.environ["REJOINDB_ACTION"]:
            case "list":
                print_inventory(machine, options)
                print(detached_file.read_text(), end="")
            case "start":
                start_replacement(machine, os.environ["REJOINDB_MEMBER"], os.environ["REJOINDB_OLD_HOST"], detached_file)
            case action:
                raise SystemExit(f"expected the action list or start, but got {action}")


def print_inventory(machine, options):
    for host, zone in map(str.split, options.machines.read_text().splitlines()):
        print("machine", host, zone, "fenced" if host != machine.host and is_lost(host, options) else "up")
    for name, (host, _) in machine.addresses.items():
        print("member", name, host)


def start_replacement(machine, name, old_host, detached_file):
    """Only this machine's address file gets the new address. The others learn it from the process."""
    if machine.addresses[name][0] == old_host:
        with open(detached_file, "a") as detached:
            print("detached", name, old_host, file=detached)
        machine.addresses[name] = machine.host, max(port for _, port in machine.addresses.values()) + PORTS_PER_PROCESS
        machine.publish_addresses()
        machine.start_process(name)
