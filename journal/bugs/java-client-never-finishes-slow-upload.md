# The Java client never completed a request that took over 5 s to send

**Found by** an independent test of the record commands, with 8 MB over a link of 1 MB/s.

**Symptom.** The call failed after its whole timeout of 40 s.

**Cause.** A connection that received nothing for 5 s was closed, and each resend met the same end.

**Fix.** The timeout grows by 1 s for each 50 kB of the oldest call in flight, until that call's deadline. Counting the bytes that the socket accepts would not suffice: its buffer holds megabytes.

**Cost.** A broken connection to a live leader is replaced later while a large request waits on it. A failed leader is found by probes, as before.

**Test.** `GroupConnectionsTest`.
