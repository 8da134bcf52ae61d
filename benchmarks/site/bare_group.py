"""A replica group without a database: the messages and syncs that any linearizable write or read needs.

A client sends to a leader, which asks all other members. It replies once a majority has answered, itself included.
For a write, each member first syncs one block. Nothing is stored, ordered or retransmitted.
"""

import queue
import socket
import struct
import threading
import time
from dataclasses import dataclass

REQUEST, APPEND, ACKNOWLEDGEMENT, REPLY = range(4)
# Kind, whether it is a write, group, sequence number, and in a reply the leader's seconds from request to reply.
MESSAGE = struct.Struct("!B?HId1008x")


@dataclass
class PendingRequest:
    client: tuple
    sequence_number: int
    arrival_time: float
    missing_count: int


class BareMember:
    """Serves as leader and follower of this machine's groups."""

    def __init__(self, address, members_by_group, write_and_sync):
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind(address)
        self.members_by_group = members_by_group
        self.write_and_sync = write_and_sync
        self.pending_requests = {}
        self.request_count = 0
        self.unsynced_acknowledgements = queue.SimpleQueue()
        self.sync_samples = []  # (start time, seconds)
        self.sync_thread = threading.Thread(target=self.sync_blocks, daemon=True)
        self.sync_thread.start()
        threading.Thread(target=self.receive_messages, daemon=True).start()

    def close(self):
        """Returns after the last call of write_and_sync."""
        self.unsynced_acknowledgements.put(None)
        self.sync_thread.join()

    def receive_messages(self):
        while True:
            datagram, sender = self.socket.recvfrom(MESSAGE.size)
            if len(datagram) == MESSAGE.size:
                self.handle_message(sender, *MESSAGE.unpack(datagram)[:4])

    def handle_message(self, sender, kind, is_write, group, sequence_number):
        if kind == REQUEST and group in self.members_by_group:
            members = self.members_by_group[group]
            self.request_count += 1
            request = PendingRequest(sender, sequence_number, time.time(), len(members) // 2 + 1)
            self.pending_requests[self.request_count] = request
            for member in members:
                self.socket.sendto(MESSAGE.pack(APPEND, is_write, group, self.request_count, 0), member)
        elif kind == APPEND:
            acknowledgement = MESSAGE.pack(ACKNOWLEDGEMENT, is_write, group, sequence_number, 0)
            if is_write:
                self.unsynced_acknowledgements.put((acknowledgement, sender))
            else:
                self.socket.sendto(acknowledgement, sender)
        elif kind == ACKNOWLEDGEMENT and (request := self.pending_requests.get(sequence_number)):
            request.missing_count -= 1
            if request.missing_count == 0:
                del self.pending_requests[sequence_number]
                seconds = time.time() - request.arrival_time
                self.socket.sendto(MESSAGE.pack(REPLY, is_write, group, request.sequence_number, seconds), request.client)

    def sync_blocks(self):
        while True:
            batch = [self.unsynced_acknowledgements.get()]
            while not self.unsynced_acknowledgements.empty():
                batch.append(self.unsynced_acknowledgements.get())
            if None in batch:
                return
            start_time = time.time()
            self.write_and_sync()
            self.sync_samples.append((start_time, time.time() - start_time))
            for acknowledgement, leader in batch:
                self.socket.sendto(acknowledgement, leader)
