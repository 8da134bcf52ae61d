# `placement` took a header line as a machine

**Found by** an independent test of the operator's tools.

**How it shows.** A machines file began with `HOST ZONE`. One member of each group was placed on the host `host`, without a warning.

**Cause.** Any two words are a machine, and this one seemed to be a further zone.

**Fix.** A first line whose zone is `zone` is refused. So is one whose two words are both usual names of such columns, as in `hostname az` or `NAME REGION`: the first fix missed those.
A header of other words cannot be distinguished from a machine. A misspelled zone, or the `<none>` of `kubectl`, still counts as a zone.

**Cost.** A zone that is named `zone` cannot come first, nor a machine such as `server` in a zone such as `rack`.

**Test.** `PlacementTest.rejectsAHeaderLine`.
