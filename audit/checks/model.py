"""Interprets the requests of a history as appends to lists and reads of lists."""

import collections
import math
from dataclasses import dataclass

from ..history import Request


@dataclass(slots=True)
class Append:
    """`length` is the acknowledged new length of the value, or None."""

    request: Request
    key: str
    element: str
    length: int | None

    @property
    def is_rejected(self):
        return self.length is None and not self.request.is_unknown


@dataclass(slots=True)
class Read:
    request: Request
    key: str
    value: str


class Model:
    def __init__(self, history):
        self.history = history
        self.appends = []
        self.reads = []
        self.requests_by_connection = collections.defaultdict(list)
        for request in history.requests:
            self.requests_by_connection[request.connection].append(request)
        for requests in self.requests_by_connection.values():
            self._add_connection(requests)
        self.restored_reads = [read for read in self.reads if read.request.phase == "restored"]
        self.reads = [read for read in self.reads if read.request.phase != "restored"]
        self.final_values = {r.key: r.value for r in self.reads if r.request.phase == "final"}
        # The length of the final value up to and including each element, by (key, element).
        self.final_lengths = {}
        for key, value in self.final_values.items():
            length = 0
            for element in split_elements(value):
                length += len(element)
                self.final_lengths[key, element] = length

    def _add_connection(self, requests):
        queued_commands = None
        for request in requests:
            name = request.command[0]
            if name == "MULTI":
                queued_commands = []
            elif name == "EXEC":
                replies = request.reply if request.is_successful else None
                self._add_appends(request, queued_commands, replies)
                queued_commands = None
            elif queued_commands is not None:
                queued_commands.append(request.command)
            elif name == "RJ.TXN":
                is_committed = request.is_successful and request.reply[0] == 1
                replies = request.reply[1] if is_committed else None
                self._add_appends(request, list_transaction_commands(request.command), replies)
            elif name in ("APPEND", "RJ.ONCE"):
                command = request.command[3:] if name == "RJ.ONCE" else request.command
                replies = [request.reply] if request.is_successful else None
                self._add_appends(request, [command], replies)
            elif request.is_successful:
                self._add_reads(request)

    def _add_appends(self, request, commands, replies):
        for index, command in enumerate(commands):
            if command[0] == "APPEND":
                self.appends.append(Append(request, *command[1:], replies and replies[index]))

    def _add_reads(self, request):
        name, *keys = request.command
        if name == "MGET":
            values = request.reply
        elif name == "RJ.GET":
            values = [request.reply and request.reply[1]]
        elif name == "GET" and ":list:" in keys[0]:
            values = [request.reply]
        else:
            return
        self.reads += [Read(request, key, value or "") for key, value in zip(keys, values)]


def split_elements(value):
    return [element + "," for element in value.split(",")[:-1]]


def list_transaction_commands(words):
    return [
        words[index + 2 : index + 2 + int(words[index + 1])]
        for index, word in enumerate(words)
        if word == "DO"
    ]


def find_order_violations(operations):
    """Takes (rank, start, end, request); yields those that start after a higher rank has ended."""
    earliest_end, earliest_request = math.inf, None
    # Equal ranks are visited by descending end, so they never conflict with each other.
    for _, start, end, request in sorted(operations, key=lambda o: (o[0], o[2]), reverse=True):
        if earliest_end < start:
            yield f"{request} is ordered before {earliest_request}, which had already ended"
        if end < earliest_end:
            earliest_end, earliest_request = end, request
