"""The kinds of events that processes log, across their restarts."""

import re


class EventLogs:
    def __init__(self, cluster, names):
        self._cluster = cluster
        self._names = names
        self._offsets = {}
        self._kinds = set()

    def read_event_kinds(self):
        """Returns the kinds in the current logs of `names`, and in those that earlier calls read."""
        for path in [self._cluster.log_paths[name] for name in self._names]:
            with open(path, "rb") as log:
                log.seek(self._offsets.get(path, 0))
                lines, separator, _ = log.read().rpartition(b"\n")
            self._offsets[path] = self._offsets.get(path, 0) + len(lines) + len(separator)
            self._kinds.update(re.findall(r"(?m)^\S+ event=(\w+) ", lines.decode()))
        return self._kinds

    def forget_kind(self, kind):
        """Ignores the events of `kind` that have been logged so far."""
        self.read_event_kinds().discard(kind)
