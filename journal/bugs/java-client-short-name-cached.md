# The Java client saw a short name's new address 22 s late

**Found by** an independent check of users' reports, with the seed `redis`.

**Cause.** The client bypasses the JVM's DNS cache by varying the letter case. During an outage it used up the 32 spellings in 6.4 s, and then got cached results.

**Fix.** The spellings of a name with up to 7 letters take turns by time, evenly over the cache's 30 s. Adding a final dot was rejected, because it turns the search domains off.
The turns also varied the first lookup, so a case-sensitive resolver found no address until the name's own spelling had its turn. A first lookup that fails is now repeated with that spelling.

**What remains.** A change is seen up to 1 s late for five letters, 4.5 s for three, and 10.4 s for two.
`CacheBypassingNameServiceTest.twoLetterNameGetsAnUncachedSpellingEverySecond`, expected to fail, shows it.
Four spellings allow four uncached lookups in 30 s, so no schedule gets below 7.5 s. Access to the cache itself was tried: JDK 25 denies reflection, and `sun.misc.Unsafe` reaches it only with a warning that its method will be removed.
A separate DNS client would bypass the system's resolver configuration.

**Cost.** That delay now also applies at the start of an outage.

**Test.** `CacheBypassingNameServiceTest.shortNameGetsAnUncachedSpellingEverySecond` and `firstLookupOfAShortNameSucceedsWithACaseSensitiveResolver`.
