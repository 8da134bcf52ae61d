# A leader that missed `remove-group` blocks ballots and replacements

**Found by** an independent test of the operator's tools.

**How it shows.** A machine returned with its old `group-changes`, and its member later led. `replace-member` removed a voter and admitted no successor, and another group's `force-recover` timed out. No message named the file.

**Cause.** A sync takes its observers from the local file, and waits for the stopped group, although the log lists it as removed.

**Fix.** The observers and the gossip neighbors omit the groups that the applied ballot has removed. A sync that still waits names the silent observers in `status`.

**Cost.** None.

**Test.** `ObserverOutageTest.syncOmitsAGroupThatOnlyTheLogHasRemoved`.
