"""RJ.ONCE: a retry gets the first reply, and other arguments get TOKENREUSED."""


def check_token_replies(model):
    first_successes = {}
    for request in model.history.requests:
        if request.command[0] != "RJ.ONCE":
            continue
        first = first_successes.get(request.command[2])
        if request.is_successful and first is None:
            first_successes[request.command[2]] = request
        elif request.is_successful:
            if (request.command, request.reply) != (first.command, first.reply):
                yield f"{request} differs from {first}"
        elif request.error_prefix == "TOKENREUSED":
            if first is None or first.command == request.command:
                yield f"the token was not used with other arguments: {request}"
