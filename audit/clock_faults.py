"""Wrong wall clocks on a minority of the data members, through a preloaded library."""

import os
import pathlib
import struct
import subprocess

LIBRARY_SOURCE = pathlib.Path(__file__).parent.parent / "acceptance/src/test/c/clock_faults.c"
HOUR_SECONDS = 3600


def build_library(directory):
    """Compiles the library into `directory`, and returns the environment that preloads it."""
    library = directory / "clock_faults.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, LIBRARY_SOURCE], check=True)
    return os.environ | {"LD_PRELOAD": str(library), "CLOCK_FAULTS_DIRECTORY": str(directory)}


def set_skew(cluster, name, skew_seconds):
    with open(cluster.directory / f"{name}.skew", "r+b") as skew_file:
        skew_file.write(struct.pack("q", skew_seconds))


def wait_for_expiry_requests(injector):
    injector.wait_for_requests(
        lambda request: "PX" in request.command and request.is_successful,
        50,
        "writes with a time to live succeed",
    )


def skew_two_clocks(injector):
    """The clocks of the leader and a follower jump, and each of the two hands over to the other."""
    cluster = injector.cluster
    names = injector.list_leader_first()[:2]
    for skews in [(HOUR_SECONDS, HOUR_SECONDS), (-HOUR_SECONDS, -HOUR_SECONDS), (2, -2), (0, 0)]:
        for name, skew_seconds in zip(names, skews):
            set_skew(cluster, name, skew_seconds)
        wait_for_expiry_requests(injector)
        cluster.run_tool("move-leader", names[1])
        wait_for_expiry_requests(injector)
        for name, skew_seconds in zip(names, skews):
            cluster.wait_for_clock_skew(name, skew_seconds)
        names.reverse()


FAULTS = [skew_two_clocks]
