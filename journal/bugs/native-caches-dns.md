# The native executable cached DNS answers for 30 s

**Found by** an independent review of the release.

**How it showed.** All members restarted on new IP addresses, and their records followed 2 s later. The first write succeeded after 28 s, and after under a second on the JVM.

**Cause.** GraalVM initializes the package `sun.net` in the builder, so `InetAddressCachePolicy` kept the JDK's defaults. `InitializerProbe` examines only the jars, and `DnsFaultsTest` waited for two minutes.

**Fix.** `image.options` initializes that class at run time. The same case then wrote after 0.5 s.

**Cost.** One lookup for each connection attempt, as on the JVM.

**Test.** `DnsFaultsTest` allows a changed record 15 s, half of the default cache's duration. The manual names no duration to assert.
