#!/usr/bin/env python3
"""Usage: evict-page-cache.py DIRECTORY COMMAND...

Runs COMMAND, and meanwhile drops the data files below DIRECTORY from the page cache every second.
The replicas then read from the disk, as on machines with far less memory than data.
"""

import contextlib
import os
import subprocess
import sys

EVICTION_INTERVAL_SECONDS = 1


def evict_data_files(directory):
    for parent, _, names in os.walk(directory):
        for name in names:
            if name.endswith((".sst", ".blob")):
                # Compaction may have deleted the file.
                with contextlib.suppress(FileNotFoundError), open(f"{parent}/{name}", "rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def main():
    if len(sys.argv) < 3 or not os.path.isdir(sys.argv[1]):
        sys.exit(__doc__)
    with subprocess.Popen(sys.argv[2:]) as command:
        while command.poll() is None:
            evict_data_files(sys.argv[1])
            with contextlib.suppress(subprocess.TimeoutExpired):
                command.wait(EVICTION_INTERVAL_SECONDS)
    sys.exit(command.returncode)


if __name__ == "__main__":
    main()
