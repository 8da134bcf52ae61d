# The Java client saw a short name's new address 22 s late

**Found by** an independent check of users' reports, with the seed `redis`.

**Cause.** The client bypasses the JVM's DNS cache by varying the letter case. During an outage it used up the 32 spellings in 6.4 s, and then got cached results.

**Fix.** The spellings of a name with up to 7 letters take turns by time, evenly over the cache's 30 s. Adding a final dot was rejected, because it turns the search domains off.

**What remains.** A change is seen up to 1 s late for five letters, 4.5 s for three, and 10.4 s for two.
`CacheBypassingNameServiceTest.twoLetterNameGetsAnUncachedSpellingEverySecond`, expected to fail, shows it.

**Cost.** That delay now also applies at the start of an outage.

**Test.** `CacheBypassingNameServiceTest.shortNameGetsAnUncachedSpellingEverySecond`.
