# `force-recover` waited for witnesses on each other's volumes

**Found by** an independent test of the [wait for a corrupt donor](force-recover-ignores-corrupt-donor.md), which introduced it.

**How it showed.** Two witnesses had each other's volumes, which hold no log. The command timed out in 2 of 2 runs, and advised stopping them.

**Cause.** It waited for every process that refused its volume without offering it. The status named the volume's owner only in a message.

**Fix.** The status has the volume's cluster and group in `foreign_volume`. The command waits only if they are those of the recovered group, or unknown, as from an earlier build.

**Cost.** None.

**Test.** `doesNotWaitForAVolumeThatBelongsToAWitness` and `doesNotWaitForAVolumeOfAnotherCluster` in `admin`'s `ForcedRecoveryTest`.
