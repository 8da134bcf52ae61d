# A member with an untrusted certificate became a voter and the leader

**Found by** an independent test of the operator's tools.

**Symptom.** One machine got a certificate of an authority that the others did not trust yet. It dialed its peers, was admitted and led, and clients failed their TLS handshakes.

**Cause.** The peer port asked for no certificate, so only the accepting side's was checked.

**Fix.** A dialing process presents its certificate, and the peer port checks it as a server's, so it needs no `clientAuth` key usage.
`Handshake` refuses a peer of protocol 3 that presents none, except for images and log entries, which `backup` and `archive` fetch with only the CA file.

**Cost.** One more signature for each peer connection, and a new rejection code in protocol 3. Earlier builds present no certificate and must be admitted during
an upgrade, so this stops a misconfigured member, but not a holder of the cluster secret who claims an earlier protocol.

**Tests.** `TlsSecurityTest`: `refusesADialingPeerUntilItsAuthorityIsTrusted`, `acceptsADialerWithoutACertificateOnlyForBackupsAndArchives`, and
`acceptsADialingPeerWhoseCertificateIsOnlyForServers`.

**Open.** `TlsSecurityTest.refusesTheLogToADialerThatHasOnlyTheClusterSecret` is expected to fail, and shows what remains.
