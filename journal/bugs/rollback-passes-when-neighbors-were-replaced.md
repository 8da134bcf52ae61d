# A rolled-back group served old data beside neighbors that had been renamed or had moved

**Found by** an independent test of recovery.

**Symptom.** All volumes of a group were restored from old copies while the other group ran and held its watermark. The group recovered
and answered nil for 20 of 20 acknowledged keys.

**Cause.** A process that had just started had no views, so `WatermarkFetch` asked the layout's names at their configured addresses.
Every connection failed at once, and no answer counted as no watermark.

**Fix.** The fetch asks every name that may hold a neighbor's seat (see [the renamed cluster](groups-lose-each-other-after-replacements.md)), and the address
that a replica advertised when it dialed this one, which needs no leader in its group. In the first 5 s of a process it repeats failed requests until
all neighbors have answered, or a majority has and one holds a watermark. Ending at the first answer was rejected, since that neighbor's volume may be empty.
The wait is counted from the start of the process, so that repeated rounds and other coordinators do not add their own.

**Cost.** A group of a larger cluster that starts while half of its neighbors are down recovers 5 s after its members begin to listen.
With two groups of three on a busy machine, a group that started alone had a leader after 5.5 and 5.6 s instead of 0.8 and 1.1 s; when both started, after 1.0 to 1.3 s with either build.
A neighbor that starts later than that is still not heard: an unbounded wait would make each group depend on others.

**Tests.** `NeighborDiscoveryTest`: `fetchesAtOnceFromRenamedNeighborsThatTheAddressBookLists`, `waitsForMovedNeighborsWithoutALeaderToRedial`,
`waitsForNeighborsThatStartLaterThanOneWithAnEmptyVolume`, and `waitsForAbsentNeighborsOnlyInTheFirstSecondsOfTheProcess` for the bound.
