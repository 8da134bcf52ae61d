"""RJ.RANGE: a page equals the page of one state that existed during the request."""

import bisect

from .. import keys


def compute_page(step_count, command):
    """Returns the [key, value] rows after `step_count` steps, and whether more follow."""
    steps = range(max(0, step_count - keys.WINDOW_ROW_COUNT), step_count)
    is_reversed = "REVERSE" in command
    rows = sorted(([keys.format_window_key(n), str(n)] for n in steps), reverse=is_reversed)
    if "AFTER" in command:
        bound = command[command.index("AFTER") + 1]
        rows = [row for row in rows if (row[0] < bound if is_reversed else row[0] > bound)]
    limit = int(command[command.index("LIMIT") + 1])
    return rows[:limit], len(rows) > limit


def matches_state(request, step_count):
    expected_rows, has_more = compute_page(step_count, request.command)
    next_key, rows = request.reply
    if [[key, value] for key, _, value in rows] != expected_rows:
        return False
    return next_key == (expected_rows[-1][0] if has_more else None)


def check_pages(model):
    starts_by_token, ends = {}, []
    for request in model.history.requests:
        if request.command[0] == "RJ.ONCE" and request.command[1].startswith(keys.WINDOW_PREFIX):
            starts_by_token.setdefault(request.command[2], request.start)
            if request.is_successful:
                ends.append(request.end)
    starts = list(starts_by_token.values())
    for request in model.history.requests:
        if request.command[0] == "RJ.RANGE" and request.is_successful:
            least, most = bisect.bisect(ends, request.start), bisect.bisect(starts, request.end)
            if not any(matches_state(request, count) for count in range(least, most + 1)):
                yield f"no state after {least} to {most} steps has this page: {request}"
