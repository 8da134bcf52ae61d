"""Loads and checks each group's bulk data, from the machine of its first member."""

import subprocess

from machine import parse_name, run_for_each

VALUE_KIB = 32


def list_groups(machine):
    names = map(parse_name, machine.list_names())
    return [group for _, group, index in names if group is not None and index == 0]


def get_history(machine, group, step):
    return machine.state_directory / f"data-{group}.{step}.history"


def run_bench(machine, options, group, step, *arguments):
    command = [machine.launcher, "bench", "--config", machine.config_file, "--only-group", group]
    command += ["--workload", "key-value", "--key-space", "data", "--value-size", f"{VALUE_KIB}KiB"]
    command += ["--keys-per-group", options.data_mib * 1024 // VALUE_KIB, "--timeout", "60s"]
    command += ["--writes-per-second", 0, "--reads-per-second", 1, "--warm-up", "0s", "--duration", "0s"]
    command += ["--no-check", "--history", get_history(machine, group, step), *arguments]
    subprocess.run(map(str, command), check=True, stdout=subprocess.DEVNULL)
    machine.log_action(f"{step}-data {group}")


def load_data(machine, options):
    run_for_each(list_groups(machine), lambda group: run_bench(machine, options, group, "load", "--preload"))


def check_data(machine, options):
    """Reads every key again, and prints the check of that history together with the load's."""
    for group in list_groups(machine):
        get_history(machine, group, "read").unlink(missing_ok=True)
        run_bench(machine, options, group, "read", "--read-all-keys")
        histories = [get_history(machine, group, step) for step in ("load", "read")]
        subprocess.run([machine.launcher, "check", "--json", *histories], check=True)
