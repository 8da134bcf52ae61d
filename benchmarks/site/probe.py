"""Times bare round trips and syncs during a run, which shows the noise of the machines themselves."""

import random
import select
import socket
import struct
import threading
import time

from machine import sleep_until
from usage import open_sync_file, read_cpu_seconds

# A reply has the size of its request. It holds the time of the machine that sends it, and the request's sequence number.
DATAGRAM = struct.Struct("!dI1012x")
TIMEOUT_SECONDS = 1
SAMPLE_INTERVAL_SECONDS = 0.05
CLOCK_SAMPLE_COUNT = 30


def start_responder(address):
    """Answers each datagram with the time, until this process exits."""
    responder = socket.socket(type=socket.SOCK_DGRAM)
    responder.bind(address)

    def answer_datagrams():
        while True:
            request, sender = responder.recvfrom(DATAGRAM.size)
            if len(request) == DATAGRAM.size:
                responder.sendto(DATAGRAM.pack(time.time(), DATAGRAM.unpack(request)[1]), sender)

    threading.Thread(target=answer_datagrams, daemon=True).start()


def fetch_time(address):
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.settimeout(TIMEOUT_SECONDS)
        client.connect(address)
        client.send(bytes(DATAGRAM.size))
        return DATAGRAM.unpack(client.recv(DATAGRAM.size))[0]


def measure_clock_offset(address):
    """Returns by how many seconds this machine's clock is ahead, judged by the quickest round trip."""
    samples = [(time.time(), fetch_time(address), time.time()) for _ in range(CLOCK_SAMPLE_COUNT)]
    send_time, remote_time, receive_time = min(samples, key=lambda sample: sample[2] - sample[0])
    return (send_time + receive_time) / 2 - remote_time


def exchange_datagrams(start_time, end_time, interval_seconds, create_requests, handle_reply):
    """Sends create_requests(step), a list of (datagram, address), at each step's due time, answered or not."""
    step, step_count = 0, int((end_time - start_time) / interval_seconds)
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        while step < step_count or time.time() < end_time + TIMEOUT_SECONDS:
            due_time = start_time + step * interval_seconds if step < step_count else end_time + TIMEOUT_SECONDS
            if select.select([client], [], [], max(0, due_time - time.time()))[0]:
                handle_reply(client.recv(DATAGRAM.size))
            elif step < step_count:
                for datagram, address in create_requests(step):
                    client.sendto(datagram, address)
                step += 1


def measure_noise(machine, addresses, start_time, end_time):
    """Times the least that a write needs: two round trips and a sync, from a scheduled time."""
    addresses = [(socket.gethostbyname(host), port) for host, port in addresses]
    durations, failure_count = [], 0
    with open_sync_file(machine) as write_and_sync:
        write_and_sync()
        sleep_until(start_time)
        busy_before, steal_before = read_cpu_seconds()
        due_time = time.time()
        while due_time < end_time:
            sleep_until(due_time)
            try:
                fetch_time(random.choice(addresses))
                fetch_time(random.choice(addresses))
            except OSError:
                failure_count += 1
                due_time = time.time()
            else:
                write_and_sync()
                durations.append(round((time.time() - due_time) * 1000, 2))
            due_time += SAMPLE_INTERVAL_SECONDS
            if time.time() > end_time:
                break
    busy_after, steal_after = read_cpu_seconds()
    durations.sort()
    return {
        "p50_ms": durations[len(durations) // 2],
        "p99_ms": durations[len(durations) * 99 // 100],
        "max_ms": durations[-1],
        "failure_count": failure_count,
        "busy_cores": (busy_after - busy_before) / (end_time - start_time),
        "stolen_cores": (steal_after - steal_before) / (end_time - start_time),
    }
