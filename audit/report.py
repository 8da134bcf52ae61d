"""Checks a history, and formats the result."""

import collections

from .checks import CHECKS
from .checks.model import Model
from .checks.registers import find_written_value
from .checks.service import list_refused_requests
from .mutations import is_mutation_detected

MAXIMUM_EXAMPLE_LENGTH = 700
CHECKS_OF_RESTORES = {"backup_is_committed_prefix", "versions_across_histories"}
CHECKS_OF_FINAL_VALUES = {
    "acknowledged_writes_survive",
    "rejected_writes_are_absent",
    "writes_apply_once",
    "reads_return_committed_values",
    "real_time_order",
    "transactions_are_atomic",
    "watch",
    "version_conditions",
}


def list_impossible_checks(history):
    """Returns the names of the checks that need a step which an aborted run has not reached."""
    if not history.list_events("aborted"):
        return set()
    if history.list_events("final_values_read"):
        return CHECKS_OF_RESTORES
    return CHECKS_OF_RESTORES | CHECKS_OF_FINAL_VALUES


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
    aborts = history.list_events("aborted")
    lines += [f"the run did not complete: {event['traceback']}" for event in aborts]
    has_passed = not aborts
    impossible_checks = list_impossible_checks(history)
    for name, check in CHECKS.items():
        if name in impossible_checks:
            lines.append(f"{name:32}not checked")
            continue
        violations = list(check(model))
        if violations:
            lines.append(f"{name:32}FAILED: {len(violations)} violations")
            lines += [f"    {text[:MAXIMUM_EXAMPLE_LENGTH]}" for text in violations[:3]]
            has_passed = False
        elif aborts:
            lines.append(f"{name:32}passed")  # The history may lack the request to falsify.
        elif is_mutation_detected(name, model):
            lines.append(f"{name:32}passed, and fails on a falsified history")
        else:
            lines.append(f"{name:32}FAILED: it also passes on a falsified history")
            has_passed = False
    return has_passed, lines
