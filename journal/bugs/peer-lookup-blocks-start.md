# A replica did not start while a peer's DNS lookup blocked

**Found by** an independent test of earlier fixes.

**How it showed.** A replica whose own name resolved to loopback bound no port for 30 s, and logged nothing.

**Cause.** The check for remote peers looked them up in sequence, twice, without a timeout.

**Fix.** It looks them up once and concurrently. After 3 s a name counts as unknown. Any start that takes over 5 s to read its inputs logs `WAITING_TO_START`.

**Cost.** If every remote peer's lookup takes over 3 s, a name that wrongly resolves to loopback is not detected.

**Test.** `ListenAddressesTest.doesNotWaitForABlockedLookupOfAPeer`.
