# An interrupted `replace-member` could not be repeated if a seat returned to its initial name

**Found by** an independent test of the operator's tools. [An earlier fix](replace-member-accepts-wrong-old-name.md) caused it.

**How it showed.** The second run exited with 1 and "nothing shows that it has replaced", although the replacement went on.

**Cause.** An initial name in its own seat was taken as proof that the seat had never changed hands.

**Fix.** Before it refuses, the command looks for `MEMBER_REPLACED` with both names among the members' recent events.

**Failed attempt.** OLD's own last membership, or a seat that has never voted, as evidence. On real processes OLD had exited, and NEW voted, before the second run had started.

**Limit.** After that leader has restarted or logged 200 more events, the state equals that before a first run with swapped names, and the run exits with 1. The replacement finishes without it.

**Cost.** One request to each member before that refusal.

**Test.** `ReturnedNameTest`.

**Open.** `ReturnedNameTest.repeatsAReplacementAfterItsLeaderHasRestarted` is expected to fail, and shows what remains.
