# A snapshot source with a hung disk held its receiver for 10 minutes

**Found by** an independent test of disk faults.

**How it showed.** A member on an empty volume stayed a learner with one fetch, while the leader and two followers were healthy.

**Cause.** The source sends keep-alives from a network thread, and the receiver accepted them for 10 minutes. That limit dates from when an export verified its checkpoint.

**Fix.** A receiver allows 20 s for a checkpoint, and then asks another source. The long limit remains for a verification.

**What remains.** A disk that hangs while its source verifies a checkpoint, which follows only a corrupt copy, still holds the receiver for 10 minutes.

**Cost.** A source whose flush takes over 20 s is asked again later.

**Test.** `RemoteImageTest.givesUpASourceWhoseCheckpointHangs`.
