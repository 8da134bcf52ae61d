# `force-recover` discarded the log of a member that was starting or paused

**Found by** independent tests of the operator's tools.

**How it showed.** The member with the only current volume waited 15 s for its lock, or was paused. The command recovered from a stale log at once, and named that
member afterwards.

**Cause.** A process without a running core, or without an answer, counted as one without a log.

**Fix.** The command waits for every data member that does not show its own volume, unless `--lost-member` names it. That includes names that
only the address file has, because the best log may predate a `replace-member`.

The first fix passed over a member whose port was closed, if its volume could not complete a matching majority. A test of that fix lost every key again: the operator restarted the awaited member, and
the command fired when its port closed. Remembering the members that had run, and giving the others 20 s, still missed a process that waits for a secret or its IP address. So a closed port now proves nothing.

The reproductions of [abandoned-force-recover-wipes-live-group](abandoned-force-recover-wipes-live-group.md) and [interrupted-force-recover-blocks-intact-volumes](interrupted-force-recover-blocks-intact-volumes.md)
force a group past an unnamed stopped member, which is now refused. `AbandonedForceRecoverTest` replaces them, and names that member, as `ForceRecoverTest` now does.
Its second reader was an independent test of the recovery fixes. That ran both reproductions with `--lost-member` added, which passed, and found the replacement weaker in two ways: it had no case with the neighbor down,
and one key instead of 200. Both were added. Like the reproductions, it interrupts before Prepare; only simulator scenarios reattach a saved forced history.

**Cost.** Every member that is down must be started or named, and so must a stale line of the address file.

**Tests.** `waitsForARunningMemberThatShowsNoVolume`, `waitsForASilentMember` and `waitsForAStoppedMemberEvenIfItsVolumeCouldNotCompleteAMajority` in `admin`'s `ForcedRecoveryTest`.
