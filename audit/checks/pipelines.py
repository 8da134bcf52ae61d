"""A pipeline has no holes: behind a write that was not confirmed, no write succeeds."""

import itertools

WRITE_NAMES = {"SET", "MSET", "APPEND", "HSET", "DEL", "RJ.TXN", "RJ.ONCE", "EXEC"}
UNCONFIRMED_PREFIXES = {"NOTAPPLIED", "UNKNOWNOUTCOME", "MOVED"}


def list_pipelined_writes(model):
    """Yields the writes of each pipeline. Its requests share their connection and start time."""
    for requests in model.requests_by_connection.values():
        for _, pipeline in itertools.groupby(requests, lambda request: request.start):
            yield [r for r in pipeline if r.command[0] in WRITE_NAMES and r.reply != "QUEUED"]


def check_holes(model):
    for writes in list_pipelined_writes(model):
        unconfirmed_write = None
        for write in writes:
            if write.error_prefix in UNCONFIRMED_PREFIXES:
                unconfirmed_write = write
            elif write.is_successful and unconfirmed_write:
                yield f"{write} succeeded behind {unconfirmed_write}"
                break
