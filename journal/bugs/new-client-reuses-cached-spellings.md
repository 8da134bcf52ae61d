# A new Java client resolved a long name to its former address

**Found by** an independent test of the clients.

**How it showed.** A seed's name led to a dead address for 10 s. The record was corrected and the application replaced its client, whose first call took 9.9 s.

**Cause.** The client bypasses the JVM's DNS cache by varying the letter case. Each client numbered the spellings of a long name from 0, so the second repeated those that the first had cached.

**Fix.** Every name's spelling is selected by time, as that of a [short name](java-client-short-name-cached.md) was. With eight or more letters it changes every 122 ms.

**Cost.** With a case-sensitive resolver, a long name's first lookup takes two queries.

**Test.** `CacheBypassingNameServiceTest.followsAnAddressChangeThatTheJvmCacheHides`.
