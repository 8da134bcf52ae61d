# The native executable silently ignored properties that restrict TLS

**Found by** an independent review of the release.

**How it showed.** With `-Djava.security.properties` and `-Djdk.tls.namedGroups`, a replica served the disabled TLS 1.2 and `secp384r1`.

**Cause.** The builder initializes the JDK's security classes, and the launcher took every `-D` option to be portable.

**Fix.** The launcher lists the portable properties instead. Any other one, or a file of options, selects the JVM under `auto` and is refused under `native`. So do TLS properties in the JDK's own option variables, which the executable never read.

**Cost.** Such a deployment runs on the JVM, which starts more slowly.

**Test.** `LauncherTest.fallsBackToTheJvmWithOneLine` and `refusesToRunNativelyWithAPropertyThatWouldBeIgnored`.
