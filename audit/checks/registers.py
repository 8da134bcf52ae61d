"""Keys that are overwritten with large values. Each value is unique, so a read names its write."""

import collections
import itertools
import math

from .. import keys, large_values


class Usage:
    """The write of one value and its reads. In a linearization they are consecutive."""

    def __init__(self, value):
        self.value = value
        self.earliest_end = math.inf
        self.latest_start = -math.inf
        self.indexes_by_connection = collections.defaultdict(list)

    def add_interval(self, start, end):
        self.earliest_end = min(self.earliest_end, end)
        self.latest_start = max(self.latest_start, start)

    def precedes(self, other):
        """Returns whether one of these requests must take effect before one of `other`."""
        return self.earliest_end < other.latest_start or any(
            min(indexes) < max(other.indexes_by_connection.get(connection, [-1]))
            for connection, indexes in self.indexes_by_connection.items()
        )


def list_register_requests(model):
    """Returns (index in the history, request) by key."""
    requests_by_key = collections.defaultdict(list)
    for index, request in enumerate(model.history.requests):
        if len(request.command) > 1 and request.command[1] in keys.REGISTER_KEYS:
            requests_by_key[request.command[1]].append((index, request))
    return requests_by_key


def find_written_value(request):
    return next(filter(large_values.is_label, request.command), None)


def list_write_attempts(requests):
    """Returns the attempts that may have been applied, by value. Those of a token share one."""
    attempts = collections.defaultdict(list)
    for _, request in requests:
        if (value := find_written_value(request)) and (request.is_successful or request.is_unknown):
            attempts[value].append(request)
    return attempts


def list_reads(requests):
    return [(i, r) for i, r in requests if r.is_successful and find_written_value(r) is None]


def check_integrity(model):
    for requests in list_register_requests(model).values():
        attempts = list_write_attempts(requests)
        for _, read in list_reads(requests):
            if read.reply is not None and not any(
                attempt.start < read.end for attempt in attempts[read.reply]
            ):
                yield f"the value is damaged, was rejected or was not sent yet: {read}"


def list_usages(requests, backup_start):
    usages = {None: Usage(None)}
    usages[None].add_interval(-math.inf, -math.inf)
    for value, attempts in list_write_attempts(requests).items():
        ends = [attempt.end for attempt in attempts if attempt.is_successful]
        usages[value] = Usage(value)
        usages[value].add_interval(min(a.start for a in attempts), min(ends, default=math.inf))
    reads = [(index, read) for index, read in list_reads(requests) if read.reply in usages]
    for index, read in reads:
        start = backup_start if read.phase == "restored" else read.start
        usages[read.reply].add_interval(start, read.end)
        usages[read.reply].indexes_by_connection[read.connection].append(index)
    read_values = {read.reply for _, read in reads}
    for index, request in requests:
        value = find_written_value(request)
        is_applied = request.is_successful or (request.is_unknown and value in read_values)
        # The replay of a token is not ordered with its connection.
        if value and is_applied and request.command[0] != "RJ.ONCE":
            usages[value].indexes_by_connection[request.connection].append(index)
    return usages.values()


def check_order(model):
    """Linearizability and the order of each connection. A restored value is read by the backup."""
    backup_start = next((event["time"] for event in model.history.list_events("backup")), None)
    for key, requests in list_register_requests(model).items():
        for first, second in itertools.combinations(list_usages(requests, backup_start), 2):
            if first.precedes(second) and second.precedes(first):
                yield f"{key} held {first.value} both before and after {second.value}"
