"""RJ.RANGE and HGETALL: a reply shows one state that existed during the request."""

import bisect

from .. import keys


def compute_rows(prefix, step_count):
    """Returns the [key, value] rows after `step_count` steps, in ascending order."""
    steps = range(max(0, step_count - keys.WINDOW_ROW_COUNT), step_count)
    return sorted([keys.format_window_key(prefix, step), str(step)] for step in steps)


def matches_page(request, rows):
    command = request.command
    is_reversed = "REVERSE" in command
    if "AFTER" in command:
        bound = command[command.index("AFTER") + 1]
        rows = [row for row in rows if (row[0] < bound if is_reversed else row[0] > bound)]
    limit = int(command[command.index("LIMIT") + 1])
    expected_rows = sorted(rows, reverse=is_reversed)[:limit]
    next_key, actual_rows = request.reply
    if [[key, value] for key, _, value in actual_rows] != expected_rows:
        return False
    return next_key == (expected_rows[-1][0] if len(rows) > limit else None)


def matches_hash(request, rows):
    return sorted(map(list, zip(request.reply[::2], request.reply[1::2]))) == rows


def find_unmatched_reads(model, prefix, read_words, matches_rows):
    """Checks the requests that start with `read_words` against the window `prefix`."""
    starts_by_token, ends = {}, []
    for request in model.history.requests:
        if request.command[0] == "RJ.ONCE" and request.command[1].startswith(prefix):
            starts_by_token.setdefault(request.command[2], request.start)
            if request.is_successful:
                ends.append(request.end)
    starts = list(starts_by_token.values())
    for request in model.history.requests:
        if request.command[:2] == read_words and request.is_successful:
            least, most = bisect.bisect(ends, request.start), bisect.bisect(starts, request.end)
            states = (compute_rows(prefix, count) for count in range(least, most + 1))
            if not any(matches_rows(request, rows) for rows in states):
                yield f"no state after {least} to {most} steps has this reply: {request}"


def check_pages(model):
    for prefix in keys.WINDOW_PREFIXES:
        yield from find_unmatched_reads(model, prefix, ["RJ.RANGE", prefix], matches_page)


def check_hashes(model):
    for prefix in keys.WINDOW_PREFIXES:
        read_words = ["HGETALL", keys.format_window_hash_key(prefix)]
        yield from find_unmatched_reads(model, prefix, read_words, matches_hash)
