# The Java client did not verify host names with Netty 4.1

**Found by** an independent test of the clients.

**Symptom.** With Netty 4.1 on the class path, the client sent its password to a server whose certificate came from the trusted authority but named another host.

**Cause.** The client relied on Netty's default endpoint identification, which is `HTTPS` only from 4.2 on. The test run with 4.1 had no TLS case.

**Fix.** `Connection` sets the algorithm on every engine, for `tls(SslContext)` too: under 4.1 a caller's context has the same unsafe default, and cannot be told from a deliberate one.

**Cost.** A context that turned the verification off is now verified. An `X509ExtendedTrustManager` of the application still decides by itself.

**Test.** `HostNameVerificationTest`, which runs with both Netty versions.
