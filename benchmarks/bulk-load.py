#!/usr/bin/env python3
"""Preloads 32 KiB values into a temporary cluster, and prints its largest lag and its elections.

Usage: benchmarks/bulk-load.py MIB_PER_GROUP [OPTION OF rejoindb bench]...

The volumes are in $TMPDIR, or /var/tmp. $REJOINDB names another launcher.
"""

import http.client
import json
import os
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

VALUE_KIB = 32
HTTP_PORT_OFFSET = 2
LAUNCHER = os.environ.get("REJOINDB", Path(__file__).resolve().parent.parent / "rejoindb")
EVENT_KINDS = ("ELECTION_STARTED", "STEPPED_DOWN", "PROCESS_STALLED", "SNAPSHOT_FETCH_STARTED")


def fetch_lags(address_file):
    """Returns the lag in entries of each follower whose leader answers."""
    lags = []
    for host, port in re.findall(r"^[^#\s]+\s+(\S+):(\d+)", address_file.read_text(), re.MULTILINE):
        try:
            with urllib.request.urlopen(f"http://{host}:{int(port) + HTTP_PORT_OFFSET}/metrics", timeout=1) as reply:
                lags += re.findall(r"follower_lag_entries\{.*\} (\d+)", reply.read().decode())
        except (OSError, http.client.HTTPException):
            continue  # The process has not started yet, or is stalled.
    return map(int, lags)


def count_events(directory):
    """Returns the number of events of each kind, and copies their log lines to standard error."""
    lines = [line for log in directory.glob("*/cluster/logs/*") for line in log.read_text().splitlines()]
    text = "\n".join(sorted(line for line in lines if any(kind in line for kind in EVENT_KINDS)))
    print(text, file=sys.stderr)
    return {kind: text.count(kind) for kind in EVENT_KINDS}


def main(mib_per_group, *bench_options):
    with tempfile.TemporaryDirectory(dir=os.environ.get("TMPDIR", "/var/tmp")) as name:
        directory = Path(name)
        command = [LAUNCHER, "bench", "--directory", directory, "--keep", "--workload", "key-value", "--preload"]
        command += ["--value-size", f"{VALUE_KIB}KiB", "--keys-per-group", int(mib_per_group) * 1024 // VALUE_KIB]
        command += ["--writes-per-second", 0, "--reads-per-second", 1, "--warm-up", "0s", "--duration", "0s"]
        command += ["--timeout", "60s", *bench_options]
        start_time = time.monotonic()
        max_lag = 0
        with subprocess.Popen(map(str, command), stdout=sys.stderr) as bench:
            while bench.poll() is None:
                time.sleep(1)
                for address_file in directory.glob("*/cluster/addresses"):
                    max_lag = max([max_lag, *fetch_lags(address_file)])
        seconds = round(time.monotonic() - start_time)
        print(json.dumps({"seconds": seconds, "max_lag_entries": max_lag, **count_events(directory)}))
        return bench.returncode


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if len(sys.argv) > 1 else __doc__)
