"""Checks a history, and formats the result."""

import collections

from .checks import CHECKS
from .checks.model import Model
from .checks.registers import find_written_value
from .checks.service import list_refused_requests
from .mutations import is_mutation_detected

MAXIMUM_EXAMPLE_LENGTH = 700


def check_history(history):
    """Returns whether it passed, and the report's lines."""
    model = Model(history)
    outcomes = collections.Counter(request.error_prefix or "OK" for request in history.requests)
    unknown_appends = {(a.key, a.element) for a in model.appends if a.request.is_unknown}
    refused_count = sum(
        len(list_refused_requests(model, event)) for event in history.list_events("no_service")
    )
    register_writes = list(filter(find_written_value, history.requests))
    lines = [
        f"{len(history.list_events('fault'))} faults, {len(history.requests)} requests: "
        + ", ".join(f"{count} {outcome}" for outcome, count in outcomes.most_common()),
        f"{len(unknown_appends)} appends had an unknown outcome, of which "
        f"{len(unknown_appends & model.final_lengths.keys())} were applied",
        f"{sum(write.is_successful for write in register_writes)} writes of registers succeeded, "
        f"and {sum(write.is_unknown for write in register_writes)} had an unknown outcome",
        f"{sum(request.is_overload_refusal for request in history.requests)} requests were "
        "refused as overload",
        f"{refused_count} requests were answered while no service was allowed; "
        f"{len(history.list_events('observation'))} direct observations",
    ]
    has_passed = True
    for name, check in CHECKS.items():
        violations = list(check(model))
        if violations:
            lines.append(f"{name:32}FAILED: {len(violations)} violations")
            lines += [f"    {text[:MAXIMUM_EXAMPLE_LENGTH]}" for text in violations[:3]]
            has_passed = False
        elif is_mutation_detected(name, model):
            lines.append(f"{name:32}passed, and fails on a falsified history")
        else:
            lines.append(f"{name:32}FAILED: it also passes on a falsified history")
            has_passed = False
    return has_passed, lines
