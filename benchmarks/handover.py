#!/usr/bin/env python3
"""Stops the leader of one group under 775 requests/s, and prints the latencies of the 2 s around that.

The steps are java, jedis and lettuce. The last two need:
  ./mvnw -q -Dquick -pl acceptance -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
"""

import importlib
import json
import subprocess
import time
from datetime import datetime, timezone
from functools import partial
from pathlib import Path

group_cost = importlib.import_module("group-cost")

JAVA_CLIENT_COUNT = 120
STOCK_CLIENT_COUNT = 30
WINDOW_SECONDS = 2
STOP_DELAY_SECONDS = 0.5
REPORT_FIELDS = ("write_p99_ms", "write_max_ms", "read_p99_ms", "read_max_ms")
ACCEPTANCE_TARGET = Path(__file__).resolve().parent.parent / "acceptance/target"


def start_java_clients(group, start_time):
    timestamp = datetime.fromtimestamp(start_time, timezone.utc)
    return group.start_load(WINDOW_SECONDS, f"--start-at={timestamp:%Y-%m-%dT%H:%M:%S.%fZ}",
                            f"--clients={JAVA_CLIENT_COUNT}")


def start_stock_clients(library, group, start_time):
    class_path = f"{ACCEPTANCE_TARGET}/test-classes:{(ACCEPTANCE_TARGET / 'classpath').read_text()}"
    java_path = Path(f"/proc/{group.members[0].process.pid}/exe").resolve()
    numbers = (STOCK_CLIENT_COUNT, group.options.base_port, 1000 * start_time, 1000 * (start_time + WINDOW_SECONDS))
    return subprocess.Popen(
        ["taskset", "--cpu-list", group.options.generator_cpus, java_path, group_cost.GENERATOR_JAVA_OPTIONS,
         "-cp", class_path, "io.rejoindb.acceptance.clients.StockClientBenchmark", library,
         *(str(round(number)) for number in numbers)],
        stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def measure_handover(start_clients, group):
    status = json.loads(group.run_tool("status", "--json", "--config", group.config_path))
    leader = next(member for member in group.members if member.name == status["groups"][0]["leader"])
    start_time = time.time() + group.options.warm_up_seconds
    generator = start_clients(group, start_time)
    time.sleep(start_time + STOP_DELAY_SECONDS - time.time())
    leader.process.terminate()
    output, errors = generator.communicate()
    if generator.returncode != 0:
        raise RuntimeError(f"the generator exited with {generator.returncode}:\n{output}{errors}")
    leader.process.wait()
    leader.start_process()
    leader.wait_until_proven()
    return {field: value for field, value in json.loads(output).items() if field in REPORT_FIELDS}


if __name__ == "__main__":
    group_cost.__doc__ = __doc__
    group_cost.STEPS = {"java": partial(measure_handover, start_java_clients)} | {
        library: partial(measure_handover, partial(start_stock_clients, library)) for library in ("jedis", "lettuce")}
    group_cost.main()
