# `force-recover` waits for witnesses on each other's volumes

**Found by** an independent test of the [wait for a corrupt donor](force-recover-ignores-corrupt-donor.md), which introduced it.

**How it showed.** Two witnesses had each other's volumes, which hold no log. The command timed out in 2 of 2 runs, and advised stopping them.

**Cause.** It waits for every process that refuses its volume without offering it. The status names the volume's owner only in a message.

**Open.** No fix was tried; it needs a status field for the owner. The wait stays, because without it the command discarded a later log.

**Test.** `doesNotWaitForAVolumeThatBelongsToAWitness` in `admin`'s `ForcedRecoveryTest`, expected to fail.
