# A snapshot source with a hung disk held its receiver for 10 minutes

**Found by** an independent test of disk faults.

**How it showed.** A member on an empty volume stayed a learner with one fetch, while the leader and two followers were healthy.

**Cause.** The source sends keep-alives from a network thread, and the receiver accepted them for 10 minutes. That limit dates from when an export verified its checkpoint.

**Fix.** A receiver allows 20 s for a checkpoint, and then asks another source. A verification, which follows only a corrupt copy, reads the whole checkpoint and keeps the long limit.
Its source stops the keep-alives once one file has taken 15 s, and the receiver gives up 5 s later.

**Cost.** A source whose flush, or verification of one file, takes over 20 s is asked again later.

**Tests.** `RemoteImageTest.givesUpASourceWhoseCheckpointHangs` and `givesUpASourceWhoseVerificationHangs`.
