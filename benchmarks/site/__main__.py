"""Runs one machine's share of a site test: python3 benchmarks/site COMMAND. See docs/scale.md."""

import argparse
import os
import time
from pathlib import Path

import data
import events
import hook
import monitor
import usage
from machine import Machine

COMMANDS = {
    "start": events.power_on,
    "save-volumes": events.save_volumes,
    "rolling-restart": events.restart_in_rounds,
    "rejoin-empty": events.rejoin_empty,
    "pause": events.pause_processes,
    "kill": events.kill_processes,
    "hook": hook.run_action,
    "load-data": data.load_data,
    "check-data": data.check_data,
    "usage": usage.print_usage,
    "floor": usage.print_floor,
    "monitor": monitor.print_recording,
}


def parse_options():
    parser = argparse.ArgumentParser(prog="benchmarks/site", description=__doc__)
    add = parser.add_argument
    add("command", choices=COMMANDS)
    add("names", nargs="*", metavar="NAME", help="start, rejoin-empty: only these processes")
    for name, convert, text in [
        ("launcher", Path, "the rejoindb command"),
        ("config", Path, "cluster.toml, with its address file beside it"),
        ("host", str, "this machine's host in the address file"),
        ("volumes", Path, "the directory of the volumes, which the events damage"),
        ("state", Path, "the directory for logs, process ids and saved volumes"),
    ]:
        variable = f"SITE_{name.upper()}"
        default = os.environ.get(variable)
        add(f"--{name}", type=convert, default=default, required=not default, help=f"{text} (${variable})")
    add("--at", type=float, default=time.time(), help="when to begin, in seconds since the epoch")
    add("--seed", type=int, default=0, help="selects the lost machines and the damaged and killed processes")
    add("--damaged-share", type=float, default=0, help="of volumes that come back empty or rolled back")
    add("--lost-share", type=float, default=0, help="start, hook: of machines that stay down")
    add("--machines", type=Path, help="hook: the file of HOST ZONE lines, with this machine")
    add("--ordered", action="store_true", help="start: wait for the previous member's start-up probe")
    add("--new-addresses", type=Path, help="start: listen at the addresses in this file")
    add("--address-delay", type=float, default=10, help="start: seconds until they are published")
    add("--killed-share", type=float, default=0, help="rolling-restart: of processes that get SIGKILL")
    add("--zombie-share", type=float, default=0, help="rolling-restart: of replicas that are paused instead of stopped")
    add("--round-interval", type=float, default=45, help="rolling-restart: seconds for each member of a group")
    add("--random-order", action="store_true", help="rolling-restart: of each group's members, drawn from --seed")
    add("--data-mib", type=int, default=0, help="load-data, check-data: the size of each group's data")
    add("--duration", type=float, default=20, help="pause, usage, monitor: seconds to pause or measure for")
    add("--probe-port", type=int, default=11998, help="monitor: the first of two UDP ports, on all machines")
    return parser.parse_args()


options = parse_options()
COMMANDS[options.command](Machine(options), options)
