# Two voters that restart beside suspended members wait after one slow sync

**Found by** an independent test of the [rule for suspended seats](../suspended-seats.md), before its release.

**How it showed.** D and E were cut off, and B and C restarted together. Syncs of 350 ms at one member made the first Prepare time out. The group then waited for D and E, although all four voters were healthy. Release 0.3.0 recovered.

**Cause.** The two running voters were A and the witness. A witness counted only until it had promised, so a Prepare that appended nothing ended that.

**Fix.** A Prepare says whether it belongs to a takeover. The witness's process remembers the generations that it gave up for one, and reports a flag while its volume lists any of them.
Without that flag, it still counts for a partial recovery. A takeover needs the witness's unchanged generation, as before.

**Why it is safe.** One Prepare gets the promise of the witness's generation in K. If it is a takeover's, every later report of that process has the flag, and an earlier report names a generation for which the witness promises no more.
Otherwise no takeover under K includes that witness, and one without it includes the other running voter. The flag is in memory, since a restarted witness does not count anyway.
The volume drops the generation only once it has stored a later committed membership, and then refuses K's log.

Letting the coordinator remember the promise needs no change of a message, but would not survive a change of coordinator.

**Cost.** One byte in Prepare and a flag in reports, in peer protocol 5.

**Tests.** `ZoneOutageTest.twoVotersRestartTogetherDespiteAFailedPrepare`, and the mutant `WITNESS_FORGETS_TAKEOVER`.
