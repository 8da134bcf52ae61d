"""Faults beyond the bound that the group can detect, and must answer with a refusal."""

import shutil
import time

from . import keys, volumes
from .client import Client
from .injector import REFUSAL_SECONDS
from .load import read_back, write_versions


def wipe_members(cluster, names):
    """Restarts all of group 0, with `names` on empty volumes."""
    cluster.stop_members(cluster.list_members())
    cluster.volumes.update({name: volumes.create_empty_volume(cluster) for name in names})
    cluster.start_members(cluster.list_members())
    for name in cluster.list_members():
        cluster.wait_for_state(name, "running")


def send_probes(injector):
    client = Client(injector.cluster, injector.history, phase="wiped")
    deadline = time.monotonic() + REFUSAL_SECONDS
    while time.monotonic() < deadline:
        client.run_command("GET", keys.choose_key("probe"))
    client.close()


def force_recovery(injector):
    """Wipes three followers. The leader's volume survives, so `force-recover` must lose nothing."""
    cluster = injector.cluster
    wipe_members(cluster, injector.list_leader_first()[2:])
    with injector.expect_no_service("wiped_majority", cluster.list_members()):
        send_probes(injector)
    cluster.run_tool("force-recover", "--group", 0, "--accept-data-loss")
    read_back(cluster, injector.history, "forced")
    write_versions(cluster, injector.history, "forced_history")


def repeat_bootstrap(injector, unspent_bootstrap_path):
    """Wipes all five, and runs `init` with the spent file and with an unspent copy."""
    cluster = injector.cluster
    wipe_members(cluster, cluster.list_members())
    with injector.expect_no_service("no_second_bootstrap", cluster.list_members()):
        for subject in ("init with the spent file", "init with an unspent copy"):
            exit_code = cluster.run_tool("init", "--timeout", "30s", check=False)
            injector.record_observation("second_init_fails", subject, 1, exit_code)
            shutil.copy(unspent_bootstrap_path, cluster.directory / "bootstrap.json")
        send_probes(injector)
