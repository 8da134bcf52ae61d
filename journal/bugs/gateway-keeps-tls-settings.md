# Enabling TLS cuts off a running gateway

**Found by** an independent test of the manual.

**How it shows.** After the three steps with a `rolling-restart` each, a gateway answered every command with `NOTAPPLIED`. Its readiness probe and `status --check` still passed.

**Cause.** A gateway reads `tls.enabled` and `tls.transitional` only at its start, and `rolling-restart` does not know gateways. The manual did not mention them; it now says to restart them in each step.

**Open.** No fix has been tried yet. A gateway could reload both settings with its certificates, or at least report that the file differs from what it runs with.

**Test.** `GatewayProcessTest.gatewayServesAfterTheReplicasHaveEnabledTls`, expected to fail.
