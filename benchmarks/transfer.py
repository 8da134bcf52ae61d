#!/usr/bin/env python3
"""Times import, backup, export and restores on a temporary cluster of two groups of three."""

import argparse
import contextlib
import datetime
import json
import pathlib
import random
import shutil
import subprocess
import tempfile
import time


def draw_text(length):
    return random.randbytes(length // 2).hex()


def create_record(shape, number):
    if shape == "large-values":
        return {"kind": "set", "key": f"scan:{number}", "value": draw_text(4 << 20)}
    field_count = 8 if shape == "orders" else 100_000
    fields = {f"line:{index}": draw_text(112) for index in range(field_count)}
    return {"kind": "hash", "key": f"{{order:{number}}}", "fields": fields}


def write_input(path, shape, byte_count):
    record_count = 0
    with path.open("w") as output:
        while byte_count > 0:
            byte_count -= output.write(json.dumps(create_record(shape, record_count)) + "\n")
            record_count += 1
    return record_count


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shape", choices=["orders", "large-values", "large-hashes"])
    parser.add_argument("mebibytes", type=int)
    parser.add_argument(
        "--launcher", type=pathlib.Path, default=pathlib.Path(__file__).parent.parent / "rejoindb"
    )
    arguments = parser.parse_args()
    launcher = arguments.launcher.resolve()

    with contextlib.ExitStack() as stack:
        directory = pathlib.Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/var/tmp")))
        record_count = write_input(directory / "input", arguments.shape, arguments.mebibytes << 20)
        report = {"shape": arguments.shape, "record_count": record_count}

        def start_command(command, expected_output):
            log = directory / (command.split()[0] + ".log")
            with log.open("w") as output:
                process = subprocess.Popen(
                    [launcher, *command.split()], cwd=directory, stdout=output, stderr=output
                )
            stack.enter_context(process)
            stack.callback(process.terminate)
            while not all(text in log.read_text() for text in expected_output):
                if process.poll() is not None:
                    raise SystemExit(log.read_text())
                time.sleep(0.1)

        def time_command(name, command):
            start_time = time.monotonic()
            subprocess.run(
                [launcher, *command.split()], cwd=directory, check=True, stdout=subprocess.DEVNULL
            )
            report[name + "_seconds"] = round(time.monotonic() - start_time, 1)

        config = "--config cluster/cluster.toml"
        start_command(
            "cluster up --directory cluster --groups 2 --group-size 3 --witnesses 0", ["Ctrl-C"]
        )
        start_command(f"archive {config} --directory backups", ["0: current", "1: current"])
        time_command("import", f"import {config} --rate 999999 input")
        end_time = datetime.datetime.now(datetime.timezone.utc).isoformat()

        time_command("export", f"export {config} --directory result")
        keys = set()
        for path in (directory / "result").glob("*.jsonl"):
            with path.open("rb") as lines:
                keys.update(line.split(b",", 2)[1] for line in lines)
        if len(keys) != record_count:
            raise SystemExit(f"the export has {len(keys)} records, expected {record_count}")
        shutil.rmtree(directory / "result")

        time_command("replay", f"restore --backup backups --time {end_time} --directory result")
        shutil.rmtree(directory / "result")
        time_command("backup", f"backup {config} --directory backups")
        time_command("restore", "restore --backup backups/backup-000002 --directory result")
        time_command("one_order", f"restore-records {config} --backup backups --prefix {{order:0}}")
        print(json.dumps(report))


if __name__ == "__main__":
    main()
