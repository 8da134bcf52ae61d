# valkey-go does not connect with its defaults

**Found by** an independent test of the clients.

**How it shows.** The client cannot be created unless `DisableCache` is set.

**Cause.** The library turns client-side caching on for each connection, with `CLIENT TRACKING`, which does not exist.

**Open.** No fix has been tried. Replying `OK` without sending invalidations would make the library return stale values.

**Test.** `HandshakeTest.answersTheDefaultHandshakeOfValkeyGo` is expected to fail. It imitates the library's requests.
