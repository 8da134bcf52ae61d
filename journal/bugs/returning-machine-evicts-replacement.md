# A lost machine that boots erased evicts its replacement

**Found by** the project's own analysis of [join positions](../rebuilding-a-group.md#join-positions).

**How it showed.** A member was replaced under its name. Its old machine booted with erased disks, or with the volume from which the replacement's was copied, and took the seat. The replacement exited with code 5.

**Cause.** By its volume, such a process looks like a scheduler's new process beside a zombie.

| Option | Verdict |
| --- | --- |
| An empty newcomer always waits while the holder answers | A zombie would never be displaced, and its real successor would be dismissed. |
| The process at the listed address wins | Address files lag, so every replacement of a zombie would wait for them. |
| **The same, but only against a process at the seat's former address** | Chosen. With a shared host name, the process that the name leads to wins. |

The first version also gave the holder 30 s to restart beside a volume that had joined earlier. That delayed a deliberate restart on the old volume, and is needless there, since the join position returns the seat.

It also covered the original of a copy. Two tests of `DuplicateProcessTest` then failed: they require that clones at two alternating addresses displace each other before any address is published, which is the same state. Those tests stand, so the rule now covers only new volumes.

**Cost.** A field of the seat, in format 7. A member that is moved back to its former address, on an empty volume, while its predecessor runs waits for the address file, or until 30 s after that process has ended.

**What remains.** The original of a copy takes the seat. A seat records one former address, so an erased machine still takes the seat after a second move, under a leader with an outdated address file, or if the replacement is down when it boots or stays down for 30 s.

**Tests.** `ReturningVolumeTest.erasedMachineDoesNotEvictItsReplacement`, and in `ControllerSimulationTest`, `erasedMachineDoesNotEvictAReplacementOfTheSameName`. Two tests of `ReturningVolumeTest` are expected to fail.
