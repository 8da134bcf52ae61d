# In an idle group, a slow repair of read errors ends the process

**Found by** an independent test of the fix for [a repair that waited for space](read-error-repair-waits-for-space.md), which caused it.

**How it shows.** A follower gets two read errors while no client writes. If its snapshot takes over 10 s, it exits with code 4 although the transfer progresses. Its data is kept.

**Probable cause.** Only an image that is strictly later than the log's end restarts the timeout of `ReadErrorRepair`.

**Open.** No fix was tried, and no test shows it. Accepting an image at the log's end may suffice.
