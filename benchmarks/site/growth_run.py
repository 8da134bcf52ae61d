"""One machine's share of a growth run. Machines exchange no commands: they follow their clocks."""

import json
import shutil
import signal
import time
from types import SimpleNamespace

import probe
from events import restart_in_rounds
from growth_systems import GrowingMachine, ValkeyMachine, get_initial_slots, time_move
from machine import parse_name, read_addresses, run_for_each, sleep_until
from slice_run import READS_PER_SECOND_PER_GROUP, WRITES_PER_SECOND_PER_GROUP, HostRun, format_time

START_SECONDS = 5
SET_UP_SECONDS = 35
WARM_UP_SECONDS = 35
STEADY_SECONDS = 30
READ_BACK_SECONDS = 45
MOVE_COUNT = 3
# Reports name keys by their initial group. These groups' slots are at the source, at the target, and moving.
SOURCE_KEYS, TARGET_KEYS, MOVING_KEYS = range(3)


class GrowthRun:
    """Added server i runs the added groups' counterparts of server i's processes."""

    MACHINE_TYPE = GrowingMachine
    record_errors = HostRun.record_errors
    run_concurrently = HostRun.run_concurrently

    def __init__(self, options, label):
        self.options, self.host = options, options.host
        self.work_directory = options.work_directory.resolve() / label / self.host
        self.output_directory = options.output_directory.resolve() / label
        self.is_coordinator = self.host == options.generators[0]
        self.result = {"host": self.host, "errors": [], "added_servers": options.added_servers}
        self.machine = self.create_machine()

    def create_machine(self):
        options = self.options
        directory = shutil.copytree(options.bundle / "configs/rejoindb", self.work_directory / "config")
        addresses = read_addresses(directory / "addresses")
        witness_count = sum(parse_name(name)[1] is None for name in addresses)
        with open(directory / "addresses", "a") as file:
            for name, (host, port) in addresses.items() if options.added_servers else ():
                _, group, index = parse_name(name)
                suffix = f"witness-{index + witness_count}" if group is None else f"{group + options.groups}-{index}"
                print(f"orders-{suffix} {options.added_servers[options.servers.index(host)]}:{port}", file=file)
        if self.host in options.added_servers:
            # An operator copies this file from where add-groups has run. The initial servers rely on gossip.
            (directory / "group-changes").write_text(f"format 1\nadd {options.groups}-{2 * options.groups - 1}\n")
        (self.work_directory / "volumes").mkdir()
        paths = {"config": directory / "cluster.toml", "volumes": self.work_directory / "volumes"}
        paths |= {"launcher": options.bundle / "builds/rejoindb/rejoindb", "state": self.output_directory / self.host}
        return self.MACHINE_TYPE(SimpleNamespace(bundle=options.bundle, host=self.host, **paths))

    def execute(self, set_up_time):
        """Returns the time at which the next run starts."""
        machine = self.machine
        self.start_time = set_up_time + self.compute_set_up_seconds() + WARM_UP_SECONDS
        self.end_time = self.start_time + self.compute_measured_seconds()
        machine.deadline = self.end_time + READ_BACK_SECONDS
        sleep_until(set_up_time)
        try:
            with self.record_errors():
                run_for_each(machine.list_names(), machine.start_process)
                sleep_until(set_up_time + START_SECONDS)
                coordinator_address = self.options.generators[0], self.options.base_port
                self.result["clock_offset_seconds"] = probe.measure_clock_offset(coordinator_address)
                if self.is_coordinator:
                    self.prepare_cluster()
            sleep_until(self.start_time - WARM_UP_SECONDS)
            steps = [self.generate_load if self.host in self.options.generators else self.restart_members]
            self.run_concurrently([*steps, self.change_cluster] if self.is_coordinator else steps)
            sleep_until(machine.deadline)
        finally:
            run_for_each(machine.list_names(), lambda name: machine.stop_process(name, signal.SIGKILL))
            shutil.rmtree(self.work_directory)
        self.result.update(start_time=self.start_time, end_time=self.end_time)
        (self.output_directory / f"{self.host}.json").write_text(json.dumps(self.result))
        return machine.deadline + START_SECONDS

    def run_generator(self, log_name, *arguments):
        arguments += f"--config={self.machine.config_file}", f"--directory={self.work_directory}"
        arguments += f"--key-space={log_name}-{self.options.generators.index(self.host)}", "--workload=key-value"
        self.machine.run_program(log_name, [*self.machine.create_load_command(), *arguments])

    def generate_load(self):
        self.run_generator(
            "load",
            f"--start-at={format_time(self.start_time)}",
            f"--duration={self.compute_measured_seconds()}s",
            f"--measurements={self.output_directory / self.host}.measurements",
            *self.list_load_arguments(),
            *self.options.load_options.split(),
        )

    def restart_members(self):
        """Only a doubling has a rolling restart."""


class MoveRun(GrowthRun):
    """A range moves back and forth between group 0 and the first added group, at a fixed load."""

    def compute_set_up_seconds(self):
        return SET_UP_SECONDS + self.options.load_data

    def compute_measured_seconds(self):
        return STEADY_SECONDS + MOVE_COUNT * self.options.move_interval

    def prepare_cluster(self):
        group_count = self.options.groups
        self.machine.create_groups(group_count, 2 * group_count)
        self.machine.move_slots(get_initial_slots(TARGET_KEYS, group_count), TARGET_KEYS, group_count)
        self.machine.move_slots(get_initial_slots(MOVING_KEYS, group_count), MOVING_KEYS, SOURCE_KEYS)
        data = f"--only-group={MOVING_KEYS}", f"--keys-per-group={self.options.data_mib * 1024}", "--value-size=1KiB"
        unchecked = "--no-check", f"--history={self.work_directory}/data.history", "--max-read-back-keys=1000"
        self.run_generator("data", *data, *unchecked, "--preload", "--warm-up=0s", "--duration=0s")

    def list_load_arguments(self):
        factor = self.options.load_factor * self.options.groups / len(self.options.generators)
        write_rate, read_rate = round(WRITES_PER_SECOND_PER_GROUP * factor), round(READS_PER_SECOND_PER_GROUP * factor)
        return "--clients=4", "--keys-per-group=1000", f"--writes-per-second={write_rate}", f"--reads-per-second={read_rate}"

    def change_cluster(self):
        slots, groups = get_initial_slots(MOVING_KEYS, self.options.groups), [SOURCE_KEYS, self.options.groups]
        self.result.update(moves=[], data_mib=self.options.data_mib)
        for index in range(MOVE_COUNT):
            sleep_until(self.start_time + STEADY_SECONDS + index * self.options.move_interval)
            self.result["moves"].append(time_move(self.machine, slots, *groups))
            groups.reverse()


class ValkeyRun(MoveRun):
    MACHINE_TYPE = ValkeyMachine


class SkewRun(GrowthRun):
    """A closed loop saturates group 0, and one rebalance spreads its slots over the initial groups."""

    def compute_set_up_seconds(self):
        return SET_UP_SECONDS / 2

    def compute_measured_seconds(self):
        return 4 * self.options.phase

    def prepare_cluster(self):
        self.machine.create_groups(self.options.groups, self.options.groups)

    def list_load_arguments(self):
        return f"--concurrency={self.options.concurrency}", "--clients=2", "--keys-per-group=5000", *self.list_key_arguments()

    def list_key_arguments(self):
        return ["--only-group=0"]

    def change_cluster(self):
        sleep_until(self.start_time + self.options.phase)
        self.add_groups()
        self.machine.run_command("rebalance")
        self.result.update(phase_seconds=self.options.phase, rebalanced_time=time.time())

    def add_groups(self):
        """This run adds none."""


class SteadyDoublingRun(SkewRun):
    """A closed loop saturates the cluster, whose groups and machines double."""

    def list_key_arguments(self):
        return []

    def add_groups(self):
        self.machine.run_command("add-groups", "--total", 2 * self.options.groups)


class DoublingRun(SteadyDoublingRun):
    """The doubling happens during a continuous roll."""

    def restart_members(self):
        options, machine = self.options, self.machine
        is_added = self.host in options.added_servers
        hosts = options.added_servers if is_added else options.servers
        machine.addresses = {name: address for name, address in machine.addresses.items() if address[0] in hosts}
        # Two rolls fill the measurement. The added groups exist in time for the second.
        for index in range(1 if is_added else 0, 2):
            timing = {"at": self.start_time + index * 2 * options.phase, "round_interval": 2 * options.phase / options.group_size}
            restart_in_rounds(machine, SimpleNamespace(seed=0, killed_share=0, damaged_share=0, random_order=False, **timing))


RUN_TYPES = {"move": MoveRun, "valkey": ValkeyRun, "skew": SkewRun, "double": DoublingRun, "double-steady": SteadyDoublingRun}
