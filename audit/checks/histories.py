"""`restore` and `force-recover` start histories, which share no version with any other."""

import collections

from .transactions import NEW_HISTORY_PHASES, has_new_version


def check_versions(model):
    versions = collections.defaultdict(list)
    for request in filter(has_new_version, model.history.requests):
        phase = request.phase if request.phase in NEW_HISTORY_PHASES else "load"
        versions[phase].append(request.reply[1][-1])
    phases_by_version = {}
    for phase in NEW_HISTORY_PHASES:
        if min(versions[phase]) <= max(versions["load"]):
            yield f"version {min(versions[phase])} of {phase} is not above {max(versions['load'])}"
        for version in versions[phase]:
            if phases_by_version.setdefault(version, phase) != phase:
                yield f"{phases_by_version[version]} and {phase} both issued version {version}"
