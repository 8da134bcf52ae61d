"""A fault on a tmpfs that is too small for a snapshot beside the member's outdated store."""

import contextlib
import re
import shutil
import subprocess
import time

from . import volumes
from .cluster import wait_until
from .load import create_bulk_load

FULL_SIZE_BYTES = 4 << 30
INITIAL_FREE_BYTES = 16 << 20
BATCH_BYTES = 300 << 20
# These batches exceed what the other members keep of their logs.
BACKLOG_BATCH_COUNT = 5
MAX_ATTEMPT_COUNT = 4
SHORTAGE_PATTERN = r"a snapshot needs (\d+) bytes, but (\d+) are free and .* would free (\d+)"


@contextlib.contextmanager
def mount_tmpfs(mount_point):
    command = ["mount", "-t", "tmpfs", "-o", f"size={FULL_SIZE_BYTES}", "tmpfs", mount_point]
    subprocess.run(command, check=True, capture_output=True)
    try:
        yield mount_point
    finally:
        subprocess.run(["umount", "--lazy", mount_point], check=True)


def can_mount_tmpfs(mount_point):
    try:
        with mount_tmpfs(mount_point):
            return True
    except subprocess.CalledProcessError:
        return False


def resize_tmpfs(mount_point, size_bytes):
    subprocess.run(["mount", "-o", f"remount,size={size_bytes}", mount_point], check=True)


def limit_free_space(mount_point):
    resize_tmpfs(mount_point, shutil.disk_usage(mount_point).used + INITIAL_FREE_BYTES)


def move_volume(cluster, name, directory):
    """Kills the member, and attaches a copy of its volume in `directory`."""
    cluster.stop_members([name])
    cluster.volumes[name] = shutil.copytree(cluster.volumes[name], directory, dirs_exist_ok=True)


def has_deleted_store(volume):
    return any(volume.glob("data-*/discarded-store"))


def run_until_store_deletion(cluster, name):
    """Starts the member, and kills it once it has deleted its store or has rejoined with it.

    After each reported shortage, it adds space so that the snapshot fits only without the store.
    """
    volume = cluster.volumes[name]
    handled_count = 0

    def add_space_until_done():
        nonlocal handled_count
        log_text = cluster.log_paths[name].read_text()
        shortages = re.findall(f"DISK_FULL.*{SHORTAGE_PATTERN}", log_text)
        if len(shortages) > handled_count:
            handled_count = len(shortages)
            needed_bytes, free_bytes, reclaimable_bytes = map(int, shortages[-1])
            added_bytes = max(0, needed_bytes - free_bytes - reclaimable_bytes * 7 // 8)
            resize_tmpfs(volume, shutil.disk_usage(volume).total + added_bytes)
        return has_deleted_store(volume) or "event=PROVEN" in log_text

    limit_free_space(volume)
    cluster.start_members([name])
    wait_until(add_space_until_done, f"{name} deletes its store or rejoins")
    cluster.stop_members([name])


def cause_store_deletion(injector, name):
    """Needs another attempt if a compaction shrinks the snapshot until it fits beside the store."""
    cluster = injector.cluster
    for _ in range(MAX_ATTEMPT_COUNT):
        with create_bulk_load(cluster, injector.history):
            for _ in range(BACKLOG_BATCH_COUNT):
                injector.wait_for_bulk_writes(BATCH_BYTES)
        run_until_store_deletion(cluster, name)
        if has_deleted_store(cluster.volumes[name]):
            return
    raise RuntimeError(f"{name} kept its store in {MAX_ATTEMPT_COUNT} catch-ups")


def wipe_two_beside_deleted_store(injector):
    """A deleted store is no damage, so a cold restart may lose two other volumes."""
    cluster = injector.cluster
    *other_names, name = injector.list_leader_first()
    with mount_tmpfs(volumes.create_empty_volume(cluster)) as volume:
        with create_bulk_load(cluster, injector.history):
            injector.wait_for_bulk_writes(BATCH_BYTES)
            move_volume(cluster, name, volume)
        cause_store_deletion(injector, name)

        limit_free_space(volume)
        cluster.stop_members(other_names)
        for wiped_name in other_names[:2]:
            cluster.volumes[wiped_name] = volumes.create_empty_volume(cluster)
        injector.start_in_random_order([*other_names, name])
        injector.wait_in_refusal(other_names)
        injector.declare_volumes_lost(other_names[:2])

        resize_tmpfs(volume, FULL_SIZE_BYTES)
        cluster.wait_until_ready(cluster.list_members())
        cluster.run_tool("move-leader", name)
        time.sleep(1)
        move_volume(cluster, name, volumes.create_empty_volume(cluster))
    cluster.start_members([name])


FAULTS = [wipe_two_beside_deleted_store]
