# A snapshot whose source's disk hangs restarts after 45 s instead of 30

**Found by** an independent test of disk faults.

**How it shows.** The source's disk hung after a copy had run for over 25 s. Another source took over after 45.6 s; after a killed source, it took 30.3 s.

**Cause.** `ImageDownloader` checks its resume deadline only between attempts, and each attempt waits 20 s for a checkpoint.

**Fix.** A repeated attempt waits for the connection and the checkpoint only until that deadline. With a bound on the checkpoint alone, a hanging handshake still made it 34.7 s.

**Cost.** A source whose checkpoint is slow can be given up late in the 30 s, which restarts the copy.

**Test.** `RemoteImageTest.waitsForACheckpointOnlyAsLongAsRequested`. The deadline itself is in real time, and has none.
