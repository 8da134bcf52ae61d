# A deposed leader under overload exhausts its heap

**Found by** an independent test of overloads.

**Symptom.** 2,300 direct clients pipeline four `SET`s of 60 KB each, and reconnect after 2 s. A native replica with 512 MiB that loses its leadership, while they keep sending to it, can exit with `OutOfMemoryError` within seconds.
That happened in 5 of 11 runs, and in none of 5 with release 0.3.0. The group kept serving with its other members.

**Open.** The cause is unknown. The live heap grows from about 135 MiB to its limit, so something keeps requests beyond their reservations. Fewer full collections did not prevent it.

**Test.** None yet: the failure depends on timing.
