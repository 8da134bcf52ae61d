# Deleting the code for older peers

**Problem.** 0.2.0 could run beside 0.1.0 and in every group format. That touched about 70 files, and seven known ways to lose a write or answer wrongly
existed only in such a mix: a coordinator that does not wait for the witness, a leader that trusts its own clock, watermarks without a mark or slot epochs, and others.

| Option | Result |
| --- | --- |
| Keep it all | Every new protocol would need a path for formats 1 to 4 and two more peer versions. |
| Require `finalize-upgrade` of 0.2.0 before any start | The least code, but volumes and backups of 0.1.0 would no longer open. |
| **Read every format, write 5 and 6, accept peer protocol 3 and 4** | Chosen. The first leader raises older data with its first entry, so no serving group has a lower format. |

The raise needs no check of the other members, because every process that can connect supports format 5. A new group takes the same path, so each simulator seed runs it.

**The unfinalized 0.2.0.** Its handshake equals that of a finalized one, and a stopped cluster of any age must still start. So the refusal needs both facts: the own volume predated
format 5 when it opened, and a leader on protocol 3 replicates to it. Refusing in the handshake was rejected: a straggler without a leader would then block a cold start.
The check only stops a mistaken roll early. An empty volume passes it, and raises the group if it comes to lead, which 0.2.0 supports.

**What it cost.** The simulator can no longer write formats 1 to 4, so it no longer runs the migration of chunks under random faults. `FormatMigrationTest` converts rows to format 2 instead, loses every step once with its leader,
and restarts after each entry. `SampleVolumesTest` opens volumes that the three released commits wrote themselves.

**Kept.** The readers of all formats, the migration, cursors without a mark, and the token generations that 0.2.0 retained.
