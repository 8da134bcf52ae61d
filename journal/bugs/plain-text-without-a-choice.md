# Passwords and records crossed the network in the clear by default

**Found by** an independent review of the defaults.

**Cause.** `tls.enabled` defaulted to false for every address, and nothing asked.

**Fix.** Beyond loopback, the setting has no default. Replicas, witnesses, gateways, the dashboard and the Kubernetes manifests refuse without it, and name both values.
A new setting for the waiver was rejected: 0.3.0 refuses unknown keys, so one `cluster.toml` could not serve a rolling upgrade.

**A twin.** A browser's `POST` was already refused. With DNS rebinding, a page could still send `DEL /key HTTP/1.1`, and a TLS or STUN message can carry lines of its choice. The decoder now closes such connections at their first line.

**Cost.** An upgrade step for clusters without TLS.

**Left as it is.**

- A cluster on loopback needs no password, so every local user is its administrator. `security.require_authentication` changes that.
- The dashboard has no TLS of its own. Refusing it beyond loopback would rule out its documented proxy in another container.
- Generated passwords have 256 random bits, for which a salt or a slow hash adds nothing.
- Whoever has the cluster secret can read the records, with or without a certificate. `backup` and `archive` need exactly that.
- Backups are readable only by their owner. Encryption is left to their file system.
- Kubernetes cannot limit the controller's right to patch persistent volumes to those of one cluster, since their names are generated.

**Tests.** `DefaultSecurityTest.refusesPlainTextBeyondLoopback`, `KubernetesManifestsTest.refusesPlainTextThatWasNotChosen` and `RequestDecoderTest.rejectsMalformedInput`.
