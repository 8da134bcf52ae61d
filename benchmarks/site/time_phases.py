"""When half, 90% and all of the machines had finished each phase of a start or a roll, and why the last were last."""

import math
from collections import Counter, defaultdict

from machine import parse_name
from recording import compute_quantile, format_quantiles

SIGNALS = {"SIGTERM", "SIGKILL", "SIGSTOP"}
# Restarts that begin within this margin around the recording belong to it.
MARGIN_SECONDS = 3
SLOW_MACHINE_STEAL_SHARE = 0.2
STEPS = [
    ("Signal to the next exec", "signal", "start"),
    ("Signal to a new leader, for a leader", "signal", "successor"),
    ("Exec to listening", "start", "LISTENING"),
    ("Listening to an open volume", "LISTENING", "GENERATION_OPENED"),
    ("Open volume to admitted", "GENERATION_OPENED", "ADMITTED"),
    ("Admitted to a proven voter", "ADMITTED", "PROVEN"),
    ("Signal to a proven voter", "signal", "PROVEN"),
    ("Proven to the signal for the group's next member", "PROVEN", "next_signal"),
]


def find_restart(run, name):
    """Returns the time of each step of the process's first start in this run, or None if it was not proven."""
    restart = {}
    for time, kind in run.events_by_name[name]:
        kind = "signal" if kind in SIGNALS else kind
        if restart or (kind in ("signal", "start") and run.start_time - MARGIN_SECONDS < time < run.end_time + MARGIN_SECONDS):
            # A witness is admitted and proven once for each of its groups, and the last counts.
            if kind in ("signal", "start") and "PROVEN" in restart:
                break
            restart[kind] = time if parse_name(name)[1] is None and kind.isupper() else restart.get(kind, time)
    return restart | {"name": name} if "PROVEN" in restart else None


def list_restarts(run):
    """Adds each restart's round within its group, and its group's next steps."""
    restarts = list(filter(None, (find_restart(run, name) for name in run.servers_by_name)))
    restarts_by_group = defaultdict(list)
    for restart in sorted(restarts, key=lambda restart: restart["start"]):
        restarts_by_group[parse_name(restart["name"])[1]].append(restart)
    for group, members in restarts_by_group.items():
        for index, restart in enumerate(members):
            if "signal" not in restart:
                continue
            restart["round"] = "Witnesses" if group is None else f"Round {index + 1}"
            if group is not None and index + 1 < len(members):
                restart["next_signal"] = members[index + 1]["signal"]
            if group is not None and run.find_election(group, restart["signal"])[1] == restart["name"]:
                if times := [time for time, _ in run.elections_by_group[group] if restart["signal"] < time < restart["PROVEN"]]:
                    restart["successor"] = times[0]
    return restarts


def list_finish_seconds(run, restarts):
    """Returns for each machine when the last of these restarts on it was proven."""
    finish_times = defaultdict(float)
    for restart in restarts:
        host = run.servers_by_name[restart["name"]].host
        finish_times[host] = max(finish_times[host], restart["PROVEN"])
    return [time - run.start_time for time in finish_times.values()]


def classify_restart(run, restart):
    if "wipe" in restart or "roll-back" in restart:
        return "an empty or rolled-back volume"
    if "zombie-exit" in restart:
        return "a zombie's volume to clone"
    if parse_name(restart["name"])[1] is None:
        return "a witness"
    if "successor" in restart:
        return "a leader"
    steal_share = run.servers_by_name[restart["name"]].compute_steal_share(restart["signal"], restart["PROVEN"])
    return "a follower with over 20% steal" if steal_share > SLOW_MACHINE_STEAL_SHARE else "another follower"


def describe_slowest_restarts(run, restarts):
    ordered = sorted(restarts, key=lambda restart: restart["signal"] - restart["PROVEN"])
    causes = [classify_restart(run, restart) for restart in ordered]
    slowest_count = math.ceil(len(causes) / 10)
    all_counts, slowest_counts = Counter(causes), Counter(causes[:slowest_count])
    rows = {}
    for cause, count in sorted(all_counts.items()):
        millis = [1000 * (restart["PROVEN"] - restart["signal"]) for restart, other in zip(ordered, causes) if other == cause]
        shares = f"{100 * slowest_counts[cause] / slowest_count:.0f} ({100 * count / len(causes):.0f})"
        rows[f"Slowest tenth of restarts, % (of all); median ms: {cause}"] = f"{shares}; {compute_quantile(millis, 0.5):,.0f}"
    return rows


def describe_phases(run):
    """Returns rows by label, and the time at which 90% of the machines had finished."""
    restarts = list_restarts(run)
    if not restarts:
        return {}, run.end_time
    finish_seconds = list_finish_seconds(run, restarts)
    rows = {"Processes started": f"{len(restarts):,}", "All proven, s": format_quantiles(finish_seconds, 1)}
    rolled = [restart for restart in restarts if "round" in restart]
    for label in sorted({restart["round"] for restart in rolled}):
        members = [restart for restart in rolled if restart["round"] == label]
        rows[f"{label}, s"] = format_quantiles(list_finish_seconds(run, members), 1)
    for label, first, last in STEPS:
        if millis := [1000 * (restart[last] - restart[first]) for restart in restarts if first in restart and last in restart]:
            rows[f"{label}, ms"] = format_quantiles(millis, 0)
    if rolled:
        rows |= describe_slowest_restarts(run, rolled)
    return rows, run.start_time + compute_quantile(finish_seconds, 0.9)
