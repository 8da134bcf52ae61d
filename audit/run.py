"""One run: faults under load, a read of everything, two restores, and faults beyond the bound."""

import contextlib
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from . import access, beyond_bound, faults
from .cluster import Cluster
from .injector import Injector
from .load import create_mixed_load, read_back, write_versions

RESTORED_PORT_OFFSET = 100
EXPECTED_EXIT_CODES = (0, -signal.SIGKILL, faults.SUPERSEDED_EXIT_CODE)


def run_audit(launcher, directory, base_port, configuration, seed, selected_faults, history):
    """Adds to `history`, so that the caller has the record even if this raises."""
    backup_directory = directory / "backup"
    cluster = create_cluster(launcher, directory / "cluster", base_port, configuration)
    with contextlib.closing(cluster):
        shutil.copy(cluster.directory / "bootstrap.json", directory / "unspent-bootstrap.json")
        cluster.start_members(cluster.ports)
        cluster.run_tool("init")
        injector = Injector(cluster, history, seed)
        injector.wait_until_repaired()
        try:
            with create_mixed_load(cluster, history):
                for fault in injector.random.sample(selected_faults, len(selected_faults)):
                    print(f"{directory.name}: {fault.__name__}", flush=True)
                    history.add_event("fault", name=fault.__name__)
                    fault(injector)
                    injector.wait_until_repaired()
                take_backup(injector, backup_directory)
            faults.restart_site(injector)
            injector.wait_until_repaired()
        except Exception:
            # The checks need the final values. The fault may have left members paused or down.
            cluster.close()
            cluster.start_members(cluster.ports)
            read_final_values(cluster, history)
            raise
        read_final_values(cluster, history)
        injector.record_observation("replicas_identical", "verify", 0, cluster.run_tool("verify"))
        for phase in ("first_restore", "second_restore"):
            restore_backup(injector, backup_directory, base_port + RESTORED_PORT_OFFSET, phase)
        beyond_bound.force_recovery(injector)
        access.observe_roles(injector)
        access.observe_secrets(injector, backup_directory)
        beyond_bound.repeat_bootstrap(injector, directory / "unspent-bootstrap.json")
        crash_codes = [
            code for code in cluster.list_exit_codes() if code not in EXPECTED_EXIT_CODES
        ]
        injector.record_observation("no_crash", "unexpected exit codes", [], crash_codes)


def read_final_values(cluster, history):
    read_back(cluster, history, "final")
    history.add_event("final_values_read")


def create_cluster(launcher, directory, base_port, configuration):
    witness_count, trusts_witness = configuration
    options = f"--name audit --groups 2 --witnesses {witness_count} --base-port {base_port}"
    command = [launcher, "config", "create", "--directory", directory, *options.split()]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    config_path = directory / "cluster.toml"
    setting = "[security]\nrequire_authentication = true"
    text = config_path.read_text().replace("[security]", setting)
    if trusts_witness:
        text = text.replace("# trust_witness = false", "trust_witness = true")
    config_path.write_text(text)
    return Cluster(launcher, directory)


def take_backup(injector, backup_directory):
    """The leader and a follower are killed while the backup runs."""
    injector.history.add_event("backup")
    with ThreadPoolExecutor(1) as executor:
        backup = executor.submit(
            injector.cluster.run_tool, "backup", "--directory", backup_directory
        )
        time.sleep(injector.random.uniform(0.5, 1.5))
        faults.kill_two(injector)
        backup.result()
    injector.wait_until_repaired()


def restore_backup(injector, backup_directory, base_port, phase):
    launcher = injector.cluster.launcher
    directory = backup_directory.with_name(phase)
    command = [launcher, "restore", "--backup", backup_directory]
    command += ["--directory", directory, "--base-port", str(base_port)]
    subprocess.run(command, check=True, capture_output=True)
    with contextlib.closing(Cluster(launcher, directory)) as cluster:
        # Group 0 recovers only once a majority of its observers in group 1 runs.
        cluster.start_members(cluster.list_members() + cluster.list_members(group=1)[:3])
        if phase == "first_restore":
            read_back(cluster, injector.history, "restored")
        write_versions(cluster, injector.history, phase)
    shutil.rmtree(directory / "volumes")
