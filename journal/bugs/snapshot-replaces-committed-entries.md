# A snapshot replaced committed entries that it lacked

**Found by** an independent test of the core, from reading, and reproduced in the simulator.

**How it showed.** A recovery beyond the fault bound lost writes, and the group wrote on until it had compacted its log. The intact volume was then attached again. The guarantees say that it is refused and kept,
but its member installed a snapshot and deleted the last copy of those writes.

**Cause.** A conflict was visible only at an index that both logs retained. `ImageFetcher` accepted any image that began after the member's commit index.

**Fix.** Committed logs of one history diverge only at a recovery. A store now lists its last eight, and an image conflicts if either side lacks one that it should have applied.
Under a leader the member then refuses its volume; without one it does not copy that log. Positions alone were not enough: two recoveries from copies of one log have the same term and index, so each also has a hash of its generations.
Setting the data aside before every snapshot after a recovery was rejected, since it would double the space that a lagging member needs after each cold start.

**Limits.** The list is kept from group format 5 on, and misses a divergence that is over eight recoveries old on both sides. A member that must delete its store to make room for the snapshot does so before it can compare.

**Cost.** Up to about 200 bytes in a row that each batch rewrites; speed was not measured. `verify` omits the list from its digest, because replicas begin it at different entries.

**Tests.** `DivergedVolumeTest` and `AppliedStateRowTest`.

**Outcome.** Both limits are gone in format 6. A second row lists every recovery, and the leader compares a returning volume's report with it before it offers a snapshot. The group stops instead of refusing the volume.
`DivergedVolumeTest` has cases with 24 recoveries and with a small disk. See [outside evidence](../outside-evidence.md).
