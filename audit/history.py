"""The record of a run: every request with its reply, and the events of the fault injector."""

import json
import math
import time
from dataclasses import dataclass, field

NO_REPLY = {"error": "UNKNOWNOUTCOME the client received no reply"}


@dataclass(slots=True)
class Request:
    """One command as sent. `start` and `end` are monotonic seconds; `end` is infinite at first."""

    connection: int
    port: int
    phase: str
    command: list
    start: float
    end: float = math.inf
    reply: object = field(default_factory=lambda: NO_REPLY)

    @property
    def error_prefix(self):
        return self.reply["error"].split()[0] if isinstance(self.reply, dict) else None

    @property
    def is_unknown(self):
        return self.error_prefix == "UNKNOWNOUTCOME"

    @property
    def is_overload_refusal(self):
        return self.error_prefix == "NOTAPPLIED" and "overload" in self.reply["error"]

    @property
    def is_successful(self):
        return self.error_prefix is None


@dataclass
class History:
    """The requests of one connection are in the order of sending."""

    requests: list = field(default_factory=list)
    events: list = field(default_factory=list)

    def add_event(self, kind, **details):
        self.events.append({"kind": kind, "time": time.monotonic(), **details})

    def list_events(self, kind):
        return [event for event in self.events if event["kind"] == kind]

    def save_to(self, path):
        rows = [[getattr(request, name) for name in Request.__slots__] for request in self.requests]
        path.write_text(json.dumps({"requests": rows, "events": self.events}))

    @staticmethod
    def load_from(path):
        content = json.loads(path.read_text())
        return History([Request(*row) for row in content["requests"]], content["events"])
