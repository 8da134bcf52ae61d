"""P1, P2, P4 and the error prefixes. The final value of a list gives the only possible order."""

import collections
import math

from .model import find_order_violations, split_elements


def check_acknowledged_writes(model):
    for append in model.appends:
        final_length = model.final_lengths.get((append.key, append.element))
        if append.length is not None and append.length != final_length:
            yield f"the element ends at {final_length} in the final value: {append.request}"


def check_rejected_writes(model):
    possible_elements = {(a.key, a.element) for a in model.appends if not a.is_rejected}
    for key, element in model.final_lengths.keys() - possible_elements:
        yield f"{key} holds {element!r}, which was rejected or never sent"


def check_duplicates(model):
    for key, value in model.final_values.items():
        for element, count in collections.Counter(split_elements(value)).items():
            if count > 1:
                yield f"{key} holds {element!r} {count} times"


def check_read_values(model):
    for read in model.reads:
        is_whole = read.value == "" or read.value.endswith(",")
        if not (is_whole and model.final_values[read.key].startswith(read.value)):
            yield f"the value is not a prefix of the final one: {read.request}"


def list_applied_writes(model):
    """Returns (key, final length, start, end, request). The attempts with one token are merged."""
    attempts = collections.defaultdict(list)
    for append in model.appends:
        if not append.is_rejected and (append.key, append.element) in model.final_lengths:
            attempts[append.key, append.element].append(append.request)
    return [
        (
            key,
            model.final_lengths[key, element],
            min(request.start for request in requests),
            min(math.inf if request.is_unknown else request.end for request in requests),
            requests[0],
        )
        for (key, element), requests in attempts.items()
    ]


def check_real_time_order(model):
    operations_by_key = collections.defaultdict(list)
    for key, *operation in list_applied_writes(model):
        operations_by_key[key].append(operation)
    for read in model.reads:
        request = read.request
        rank = len(read.value) + 0.5
        operations_by_key[read.key].append((rank, request.start, request.end, request))
    for operations in operations_by_key.values():
        yield from find_order_violations(operations)


def check_pipeline_order(model):
    """Covers writes of unknown outcome too, if they were applied. Token replays have old ranks."""
    ranks = {id(read.request): (read.key, len(read.value) + 0.5) for read in model.reads}
    for key, length, _, _, request in list_applied_writes(model):
        if request.command[0] != "RJ.ONCE":
            ranks[id(request)] = (key, length)
    for requests in model.requests_by_connection.values():
        last_ranks = {}
        for request in requests:
            key, rank = ranks.get(id(request), (None, 0))
            if rank < last_ranks.get(key, 0):
                yield f"it overtook an earlier request of its connection: {request}"
            last_ranks[key] = rank
