# Members at unlisted addresses never met

**Found by** a [test of the stronger statements](../promise-conflicts.md#tests-of-the-stronger-statements).

**How it showed.** All members of a group started at new addresses. Without a witness at a listed one, the group did not recover until the address file had them.

**Cause.** Only processes of the same group passed on addresses. The members reached their gossip neighbors, but each a different one, and asked none.

**Fix.** A member that has been connected to no other data member for 3 s dials all its observers. Each returns the addresses from which that group's members have dialed it. The handshake checks the names, so these are only hints.

**Cost.** Up to 15 short connections every 3 s from a member that runs alone.

**Open, and impossible.** If no process runs at an address that a member knows, its packets have nowhere to go. Gateways have no peer port.

**Tests.** `PromiseConflictsTest.groupAtUnlistedAddressesMeetsThroughAnotherGroup`. `groupRecoversAtAddressesThatTheAddressFileLacks` is expected to fail.
