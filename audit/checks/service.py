"""P3 and P5, and the facts that the fault injector observed directly."""

# A replica answers these without its group, and replies QUEUED within a transaction.
LOCAL_COMMANDS = {"MULTI"}
EXPECTED_ERROR_PREFIXES = {"MOVED", "NOTAPPLIED", "UNKNOWNOUTCOME", "TOKENREUSED", "EXECABORT"}


def check_error_prefixes(model):
    """The workloads send valid commands, apart from reused tokens and an INCR on a list."""
    for request in model.history.requests:
        is_expected_abort = request.error_prefix == "TXNABORT" and "INCR" in request.command
        if not (request.is_successful or is_expected_abort):
            if request.error_prefix not in EXPECTED_ERROR_PREFIXES:
                yield f"unexpected error: {request}"


def list_refused_requests(model, event):
    return [
        request
        for request in model.history.requests
        if event["start"] < request.start and request.end < event["time"]
        if request.port in event["ports"]
        if request.command[0] not in LOCAL_COMMANDS and request.reply != "QUEUED"
    ]


def check_refusals(model):
    for event in model.history.list_events("no_service"):
        for request in list_refused_requests(model, event):
            # An aborted EXEC reveals no data and changes none.
            if request.is_successful and (request.command[0], request.reply) != ("EXEC", None):
                yield f"{event['promise']}: {request} succeeded"


def check_observations(model):
    for event in model.history.list_events("observation"):
        if event["actual"] != event["expected"]:
            yield "{promise}: {subject}: expected {expected}, got {actual}".format(**event)
