"""Runs the workloads on threads, and reads every list back."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from . import keys, workloads
from .client import Client, PinnedClient

ROUTED_WORKLOADS = [
    *[workloads.run_lists, workloads.run_tokens, workloads.run_transactions] * 2,
    *[workloads.run_conditions, workloads.run_expiry] * 2,
    workloads.run_pipelines,
    workloads.run_window_writes,
    *[workloads.run_window_reads] * 2,
    *[workloads.run_register_writes] * 2,
    workloads.run_register_reads,
]
PINNED_WORKLOADS = [workloads.run_pipelines, workloads.run_reads]
STEP_INTERVAL_SECONDS = 0.004


class Load:
    """A context manager that runs (workload, client) pairs, and raises their errors on exit."""

    def __init__(self, jobs):
        self._jobs = jobs
        self._stop_event = threading.Event()
        self._executor = ThreadPoolExecutor(len(self._jobs))
        self._futures = []

    def __enter__(self):
        self._futures = [self._executor.submit(self._run_workload, *job) for job in self._jobs]

    def __exit__(self, *_):
        self._stop_event.set()
        self._executor.shutdown()
        for future in self._futures:
            future.result()

    def _run_workload(self, workload, client):
        for _ in workload(client):
            if self._stop_event.is_set():
                break
            time.sleep(STEP_INTERVAL_SECONDS)
        client.close()


def create_mixed_load(cluster, history):
    jobs = [(workload, Client(cluster, history)) for workload in ROUTED_WORKLOADS]
    jobs += [
        (workload, PinnedClient(cluster, history, name))
        for workload in PINNED_WORKLOADS
        for name in cluster.list_members()
    ]
    return Load(jobs)


def create_bulk_load(cluster, history, connection_count=3):
    clients = [Client(cluster, history, timeout_seconds=10) for _ in range(connection_count)]
    return Load([(workloads.run_bulk_writes, client) for client in clients])


def read_back(cluster, history, phase):
    """Reads every list key that any request has named, the registers and the windows."""
    words = {word for request in history.requests for word in request.command}
    client = Client(cluster, history, phase)
    for word in words:
        if ":list:" in word:
            client.retry_command("GET", word)
        elif ":copy:" in word and word.count(":") == 3 and word.endswith(":0"):
            client.retry_command("MGET", *keys.list_copy_keys(word[:-2]))
    for key in keys.REGISTER_KEYS:
        client.retry_command(*workloads.create_register_read(key))
    if phase == "final":
        for prefix in keys.WINDOW_PREFIXES:
            client.retry_command("RJ.RANGE", prefix, "LIMIT", 100)
    client.close()


def write_versions(cluster, history, phase):
    """Updates one key repeatedly, and reads each new version."""
    key = keys.choose_key("version")
    client = Client(cluster, history, phase)
    for _ in range(100):
        client.retry_command("RJ.TXN", key, "DO", 3, "SET", key, phase, "DO", 2, "RJ.VERSION", key)
    client.close()
