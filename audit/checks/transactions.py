"""MULTI, WATCH, RJ.TXN and versions."""

from .model import find_order_violations

# The phases that write to a new history. Each continues the history of the load.
NEW_HISTORY_PHASES = ("first_restore", "second_restore", "forced_history")


def check_atomicity(model):
    for request in model.history.requests:
        if request.command[0] == "MGET" and request.is_successful and len(set(request.reply)) > 1:
            yield f"keys that only change together differ: {request}"


def list_watched_appends(model):
    """Returns (value read after WATCH, append) for each EXEC that was applied."""
    appends = {id(append.request): append for append in model.appends}
    pairs = []
    for requests in model.requests_by_connection.values():
        for watch, read, last in zip(requests, requests[1:], requests[4:]):
            if watch.command[0] == "WATCH" and last.command[0] == "EXEC":
                append = appends[id(last)]
                if (append.key, append.element) in model.final_lengths:
                    pairs.append((read, append))
    return pairs


def check_watch(model):
    for read, append in list_watched_appends(model):
        expected_length = len(read.reply or "") + len(append.element)
        if model.final_lengths[append.key, append.element] != expected_length:
            yield f"the key changed between {read} and {append.request}"


def check_version_conditions(model):
    values_by_version = {}
    for read in model.reads:
        if read.request.command[0] == "RJ.GET" and read.request.reply:
            version = read.request.reply[0]
            if values_by_version.setdefault((read.key, version), read.value) != read.value:
                yield f"version {version} had another value before: {read.request}"
    for append in model.appends:
        command = append.request.command
        final_length = model.final_lengths.get((append.key, append.element))
        if command[2:3] == ["IF"] and final_length is not None:
            value = values_by_version.get((append.key, int(command[5])), "")
            if final_length != len(value) + len(append.element):
                yield f"it was applied to another version: {append.request}"


def has_new_version(request):
    return request.command[-2:-1] == ["RJ.VERSION"] and request.is_successful


def check_version_order(model):
    """Versions rise with real time and with the order of a connection, across all slots."""
    operations = []
    for requests in model.requests_by_connection.values():
        if requests[0].phase in NEW_HISTORY_PHASES:
            continue
        last_version = 0
        for request in filter(has_new_version, requests):
            version = request.reply[1][-1]
            if version <= last_version:
                yield f"the version is not above {last_version}: {request}"
            last_version = version
            operations.append((version, request.start, request.end, request))
    yield from find_order_violations(operations)
