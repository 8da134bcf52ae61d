"""What a careless scheduler does to volumes."""

import hashlib
import pathlib
import random
import shutil
import signal
import tempfile

from .cluster import wait_until


def create_empty_volume(cluster):
    return pathlib.Path(tempfile.mkdtemp(dir=cluster.directory / "volumes"))


def copy_volume(cluster, name):
    """Returns a crash-consistent copy, and leaves the member's process paused."""
    cluster.signal_members([name], signal.SIGSTOP)
    thread_directory = pathlib.Path(f"/proc/{cluster.processes[name].pid}/task")

    def is_paused():
        try:
            return all(
                "State:\tT" in path.read_text() for path in thread_directory.glob("*/status")
            )
        except (FileNotFoundError, ProcessLookupError):
            return False  # A thread exited before the signal reached it.

    wait_until(is_paused, f"every thread of {name} is stopped")
    return shutil.copytree(cluster.volumes[name], create_empty_volume(cluster), dirs_exist_ok=True)


def take_snapshots(cluster, names):
    """Returns a copy of each member's volume by name. The members keep running."""
    snapshots = {name: copy_volume(cluster, name) for name in names}
    cluster.signal_members(names, signal.SIGCONT)
    return snapshots


def corrupt_volume(volume):
    """Corrupts the log's and the store's data files."""
    for path in volume.glob("data-*/*/*"):
        if path.suffix in (".log", ".sst", ".blob") and path.stat().st_size > 0:
            corrupt_file(path)


def corrupt_file(path, first_offset=0):
    """Overwrites 16 bytes in every 256 KiB from `first_offset` on."""
    with open(path, "r+b") as file:
        start = first_offset + random.randrange(64)
        for offset in range(start, path.stat().st_size - 16, 256 * 1024):
            file.seek(offset)
            file.write(random.randbytes(16))


def compute_digest(volume):
    digest = hashlib.sha256()
    for path in sorted(volume.rglob("*")):
        digest.update(str(path).encode() + (path.read_bytes() if path.is_file() else b""))
    return digest.hexdigest()


def delete_detached_volumes(cluster):
    """Call only while every member is a proven voter."""
    for volume in set((cluster.directory / "volumes").iterdir()) - set(cluster.volumes.values()):
        shutil.rmtree(volume)


def find_previous_segment(volume):
    """Returns the log segment before the newest. Unlike a spare, each starts with its salt."""
    segments = []
    for path in sorted(volume.glob("data-*/log/*.log")):
        with open(path, "rb") as file:
            if file.read(8).hex() == path.stem.partition("-")[2]:
                segments.append(path)
    return segments[-2]
