"""One machine's share of a sequence of runs. Machines exchange no commands: they follow their clocks."""

import ipaddress
import json
import math
import shutil
import signal
import socket
import threading
import time
import traceback
from contextlib import contextmanager
from datetime import UTC, datetime
from types import SimpleNamespace

import probe
from events import restart_in_rounds
from machine import parse_name, run_for_each, sleep_until
from slice_bundle import get_launcher
from systems import PEERS, STOCK_CLIENTS, RejoinMachine
from usage import read_resources

WRITES_PER_SECOND_PER_GROUP = 150
READS_PER_SECOND_PER_GROUP = 625
KEYS_PER_GROUP = 3000
DATA_VALUE_KIB = 4
CLEAN_UP_SECONDS = 3
MAX_CLOCK_SKEW_SECONDS = 1
MAX_USAGE_SECONDS = 10


class ClockSchedule:
    """Every step starts at its planned time, and a step that is late is abandoned."""

    def wait_for_step(self, planned_time):
        sleep_until(planned_time)
        return planned_time

    def get_deadline(self, planned_time):
        return planned_time


class BarrierSchedule:
    """For hosts that are threads of one process: a step starts when all have finished the previous one."""

    def __init__(self, host_count):
        self.step_times = []
        self.barrier = threading.Barrier(host_count, lambda: self.step_times.append(time.time()))

    def wait_for_step(self, _planned_time):
        self.barrier.wait()
        return self.step_times[-1]

    def get_deadline(self, _planned_time):
        return math.inf


def format_time(epoch_seconds):
    return datetime.fromtimestamp(epoch_seconds, UTC).isoformat()


def compute_set_up_seconds(options, run):
    return options.set_up + (options.load_data if "data" in run.variants else 0)


def compute_run_seconds(options, run):
    load_seconds = options.warm_up + options.roll + options.settle + options.read_back
    return compute_set_up_seconds(options, run) + load_seconds + CLEAN_UP_SECONDS


class HostRun:
    """One host's part in one run, from empty volumes to its result file."""

    def __init__(self, options, host, run_index):
        self.options, self.host, self.run = options, host, options.runs[run_index]
        label = f"{options.first_number + run_index:02}-{self.run.name}"
        self.work_directory = options.work_directory.resolve() / label / host
        self.output_directory = options.output_directory.resolve() / label
        # The nth runs of all systems restart the same members at the same times.
        self.seed = options.seed + options.runs[:run_index].count(self.run)
        self.result = {"host": host, "errors": []}
        self.machine = self.create_machine()

    def create_machine(self):
        bundle, system = self.options.bundle, self.run.system
        config_file = shutil.copytree(bundle / "configs" / system, self.work_directory / "config") / "cluster.toml"
        if "tls" in self.run.variants:
            shutil.copytree(bundle / "tls", config_file.parent / "tls")
            config_file.write_text(config_file.read_text().replace("[tls]\nenabled = false\n", "[tls]\nenabled = true\n"))
        self.output_directory.mkdir(parents=True, exist_ok=True)
        (self.work_directory / "volumes").mkdir()
        return PEERS.get(system, RejoinMachine)(
            SimpleNamespace(
                bundle=bundle,
                launcher=get_launcher(bundle, system),
                config=config_file,
                host=self.host,
                volumes=self.work_directory / "volumes",
                state=self.work_directory / "logs",
            )
        )

    @contextmanager
    def record_errors(self):
        """A failed step invalidates this run, but the host keeps to the schedule of the next."""
        try:
            yield
        except Exception as error:
            traceback.print_exc()
            self.result["errors"].append(repr(error))

    def run_concurrently(self, steps):
        run_for_each(steps, self.record_errors()(lambda step: step()))

    def execute(self, schedule, start_time):
        """Returns the time at which the next run starts."""
        options, machine = self.options, self.machine
        set_up_end_time = start_time + compute_set_up_seconds(options, self.run)
        try:
            machine.deadline = schedule.get_deadline(set_up_end_time + options.warm_up)
            with self.record_errors():
                run_for_each(machine.list_names(), machine.start_process)
                machine.initialize_groups()
                run_for_each(machine.list_names(), machine.wait_until_ready)
                if "data" in self.run.variants and self.host in options.generators:
                    self.load_data(start_time + options.set_up)
                self.result["set_up_seconds"] = time.time() - start_time
            self.start_time = schedule.wait_for_step(set_up_end_time) + options.warm_up
            self.end_time = self.start_time + options.roll + options.settle
            machine.deadline = schedule.get_deadline(self.end_time + options.read_back)
            is_server = self.host in options.servers
            steps = [self.restart_members, self.measure_usage] if is_server else [self.generate_load]
            self.run_concurrently([*steps, self.measure_noise])
            stop_time = schedule.wait_for_step(self.end_time + options.read_back)
            with self.record_errors():
                self.collect_logs()
            # Otherwise a host whose clock is behind would count the elections that the clean-up causes.
            schedule.wait_for_step(stop_time + MAX_CLOCK_SKEW_SECONDS)
        finally:
            run_for_each(machine.list_names(), lambda name: machine.stop_process(name, signal.SIGKILL))
            shutil.rmtree(machine.volume_directory)
        self.result.update(start_time=self.start_time, end_time=self.end_time)
        (self.output_directory / f"{self.host}.json").write_text(json.dumps(self.result))
        return schedule.wait_for_step(stop_time + CLEAN_UP_SECONDS)

    def restart_members(self):
        if not {"steady", "one-client"} & self.run.variants:
            roll = SimpleNamespace(
                at=self.start_time,
                seed=self.seed,
                round_interval=self.options.roll / self.options.group_size,
                killed_share=1 if "kill" in self.run.variants else 0,
                damaged_share=0,
                zombie_share=0,
                random_order="random" in self.run.variants,
            )
            restart_in_rounds(self.machine, roll)

    def compute_keys_per_group(self):
        """Returns this generator's share."""
        key_count = self.options.data_mib * 1024 / DATA_VALUE_KIB if "data" in self.run.variants else KEYS_PER_GROUP
        return math.ceil(key_count / len(self.options.generators))

    def run_generator(self, log_name, command, settings):
        common_settings = {
            "config": self.machine.config_file,
            "workload": "orders" if "orders" in self.run.variants else "key-value",
            "key-space": f"generator-{self.options.generators.index(self.host)}",
            "keys-per-group": self.compute_keys_per_group(),
            "directory": self.work_directory,
        }
        arguments = [f"--{key}={value}" for key, value in (common_settings | settings).items()]
        self.machine.run_program(log_name, command + arguments)

    def load_data(self, start_time):
        """Writes every key of group 0 that the measured load can draw."""
        settings = {
            "only-group": 0,
            "value-size": f"{DATA_VALUE_KIB}KiB",
            "warm-up": "0s",
            "duration": "0s",
            "history": self.work_directory / "data.history",
        }
        sleep_until(start_time)
        self.run_generator("data", [*self.machine.create_load_command(), "--preload", "--no-check"], settings)

    def generate_load(self):
        options, generator_count = self.options, len(self.options.generators)
        index = options.generators.index(self.host)
        load_factor = options.groups / generator_count * (0.5 if "half" in self.run.variants else 1)
        pacing = {
            "clients": len(range(index, options.clients, generator_count)),
            "writes-per-second": round(WRITES_PER_SECOND_PER_GROUP * load_factor),
            "reads-per-second": round(READS_PER_SECOND_PER_GROUP * load_factor),
        }
        if "one-client" in self.run.variants:
            pacing = {"only-group": index, "concurrency": 1, "read-share": 0, **self.machine.ONE_CLIENT_SETTINGS}
        settings = {
            **pacing,
            "distribution": options.distribution,
            "start-at": format_time(self.start_time),
            "duration": f"{options.roll + options.settle}s",
            "measurements": self.output_directory / f"{self.host}.measurements",
        }
        if clients := STOCK_CLIENTS & self.run.variants:
            command = self.machine.create_driver_command("load", "load", *clients)
        else:
            command = self.machine.create_load_command()
        self.run_generator("generator", command, settings)

    def measure_noise(self):
        addresses = [(server, self.options.base_port) for server in self.options.servers]
        others = [address for address in addresses if address[0] != self.host]
        self.result["noise"] = probe.measure_noise(self.machine, others or addresses, self.start_time, self.end_time)
        self.result["clock_offset_seconds"] = probe.measure_clock_offset(addresses[0])

    def measure_usage(self):
        """Covers the end of the measurement, and the replicas that do not restart during it."""
        names = [name for name in self.machine.list_names() if parse_name(name)[1] is not None]
        sleep_until(self.end_time - min(MAX_USAGE_SECONDS, self.options.settle))
        before = [read_resources(self.machine, name) for name in names]
        process_ids = list(map(self.machine.find_process_id, names))
        sleep_until(self.end_time)
        after = [read_resources(self.machine, name) for name in names]
        self.result["replicas"] = [
            {**last, "cores": (last["cpu_seconds"] - first["cpu_seconds"]) / (last["time"] - first["time"])}
            for name, process_id, first, last in zip(names, process_ids, before, after)
            if first and last and process_id == self.machine.find_process_id(name)
        ]

    def collect_logs(self):
        action_log = self.machine.state_directory / "actions.log"
        action_log.touch()
        actions = map(str.split, action_log.read_text().splitlines())
        self.result["actions"] = [(float(words[0]), words[1], words[2]) for words in actions]
        self.result["elections"] = self.machine.list_elections()
        if names := [name for name in self.machine.list_names() if self.machine.find_process_id(name) is None]:
            raise ChildProcessError(f"{names} are not running at the end")


def check_runs(options):
    if options.clients < len(options.generators):
        raise SystemExit(f"--clients must be at least {len(options.generators)}, one for each generator")
    for run in options.runs:
        if not (options.bundle / "configs" / run.system).is_dir():
            raise SystemExit(f"{run.name}: the bundle has no system {run.system}")
        if run.system in PEERS and (variants := {"orders", *STOCK_CLIENTS} & run.variants):
            raise SystemExit(f"{run.name}: only RejoinDB runs {sorted(variants)}")
        if "one-client" in run.variants and len(options.generators) > options.groups:
            raise SystemExit(f"{run.name}: needs a group for each of the {len(options.generators)} generators")
        if STOCK_CLIENTS & run.variants and not (options.bundle / "drivers").is_dir():
            raise SystemExit(f"{run.name}: the bundle was prepared with --no-peers")
        if run.system in PEERS and options.host not in options.generators and not PEERS[run.system].is_installed():
            raise SystemExit(f"{run.name}: {PEERS[run.system].PROGRAM} is not on the PATH")


def execute_runs(options):
    check_runs(options)
    hosts = options.servers + options.generators
    if options.host is None:
        if not all(ipaddress.ip_address(socket.gethostbyname(host)).is_loopback for host in hosts):
            raise SystemExit("--host is required unless every host is a loopback address")
        schedule = BarrierSchedule(len(hosts))
    elif options.host not in hosts:
        raise SystemExit(f"--host must be one of {hosts}, but is {options.host}")
    elif options.at is None or options.at < time.time():
        raise SystemExit(f"--at must be after the present time, {time.time():.0f}, but is {options.at}")
    else:
        hosts, schedule = [options.host], ClockSchedule()
        end_time = options.at + sum(compute_run_seconds(options, run) for run in options.runs)
        print(f"The last run ends at {format_time(end_time)}.", flush=True)
    for host in hosts:
        probe.start_responder((host, options.base_port))
    # A directory that exists already fails here, before anything has started.
    runs_by_host = [[HostRun(options, host, index) for index in range(len(options.runs))] for host in hosts]

    def execute_in_turn(runs):
        start_time = schedule.wait_for_step(options.at)
        for run in runs:
            start_time = run.execute(schedule, start_time)

    run_for_each(runs_by_host, execute_in_turn)
