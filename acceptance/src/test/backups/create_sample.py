#!/usr/bin/env python3
"""Writes the backup, archive and export of a two-group cluster with the given build, for SampleArchivesTest.

Usage: create_sample.py LAUNCHER BASE_PORT OUTPUT.zip. A checked-in sample is never regenerated.
"""
import datetime
import json
import pathlib
import shutil
import subprocess
import sys
import tempfile
import time

TIMEOUT_SECONDS = 180
EXPIRY_MILLIS = 4_000_000_000_000


def create_records(round_number):
    """Each round replaces some records of the previous one. The tags a and b are in different groups."""
    for tag in "ab":
        for number in (round_number, round_number + 1):
            yield {"kind": "set", "key": f"{{{tag}}}string:{number}", "value": f"round {round_number}"}
            yield {"kind": "hash", "key": f"{{{tag}}}hash:{number}", "expiry": EXPIRY_MILLIS,
                   "fields": {"round": str(round_number), "binary": {"base64": "/wA="}}}
        yield {"kind": "set", "key": f"{{{tag}}}large-string", "value": str(round_number) * 150_000}
        yield {"kind": "hash", "key": f"{{{tag}}}large-hash",
               "fields": {f"field:{number}": str(round_number) * 1_000 for number in range(400)}}


def wait_for_text(log_file, text):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while text not in log_file.read_text():
        if time.monotonic() > deadline:
            sys.exit(f"{log_file} lacks {text!r}: {log_file.read_text()}")
        time.sleep(0.2)


def create_sample(launcher, base_port, output_file, directory):
    sample = directory / "sample"
    sample.mkdir()
    config = f"--config={directory}/cluster/cluster.toml"

    def run_command(*arguments):
        subprocess.run([launcher, *arguments], check=True, cwd=directory)

    def start_command(log_file, *arguments):
        with log_file.open("w") as log:
            return subprocess.Popen([launcher, *arguments], stdout=log, stderr=log)

    def import_round(round_number):
        input_file = directory / f"round-{round_number}.jsonl"
        input_file.write_text("".join(json.dumps(record) + "\n" for record in create_records(round_number)))
        run_command("import", config, "--overwrite", input_file)
        run_command("export", config, f"--directory={sample}/export-{round_number}")

    processes = [start_command(directory / "cluster.log", "cluster", "up", f"--directory={directory}/cluster",
                               "--groups=2", "--group-size=3", "--witnesses=0", f"--base-port={base_port}")]
    try:
        wait_for_text(directory / "cluster.log", "Ctrl-C")
        import_round(1)
        processes.append(start_command(directory / "archive.log", "archive", config, f"--directory={sample}/backups"))
        for group in range(2):
            wait_for_text(directory / "archive.log", f"Group {group}: current")
        import_round(2)
        (sample / "time-2").write_text(datetime.datetime.now(datetime.timezone.utc).isoformat())
        time.sleep(2)
        run_command("move-slots", config, "--slots=3000-3999", "--to=1")
        import_round(3)
        time.sleep(2)
    finally:
        for process in reversed(processes):
            process.terminate()
            process.wait()
    shutil.make_archive(output_file.removesuffix(".zip"), "zip", sample)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        create_sample(*sys.argv[1:], pathlib.Path(temporary_directory))
