"""Expiry. Each key is set once, with a time to live. All processes share the client's clock."""

import collections

CLOCK_TOLERANCE_SECONDS = 0.005


def list_expiring_keys(model):
    """Yields the acknowledged SET of each key, the later requests, and its PERSIST requests."""
    requests_by_key = collections.defaultdict(list)
    for request in model.history.requests:
        if len(request.command) > 1 and ":expiry:" in request.command[1]:
            requests_by_key[request.command[1]].append(request)
    for requests in requests_by_key.values():
        for write in requests:
            if write.command[0] == "SET" and write.is_successful:
                reads = [r for r in requests if r.command[0] == "GET" and r.is_successful]
                persists = [r for r in requests if r.command[0] == "PERSIST"]
                yield write, [read for read in reads if read.start > write.end], persists


def check_resurrection(model):
    for _, reads, persists in list_expiring_keys(model):
        for miss in (read for read in reads if read.reply is None):
            for read in reads:
                if read.reply is not None and read.start > miss.end:
                    yield f"{read} found the key after {miss}"
            for persist in persists:
                if persist.reply == 1:
                    yield f"{miss} missed a key that was made permanent by {persist}"


def check_expiry_times(model):
    for write, reads, persists in list_expiring_keys(model):
        lifetime = int(write.command[-1]) / 1000
        may_persist = any(persist.reply == 1 or persist.is_unknown for persist in persists)
        for read in reads:
            if read.reply is None:
                if read.end < write.start + lifetime - CLOCK_TOLERANCE_SECONDS:
                    yield f"{read} is before the expiry of {write}"
            elif read.start > write.end + lifetime + CLOCK_TOLERANCE_SECONDS and not may_persist:
                yield f"{read} is after the expiry of {write}"
