# Enabling TLS cuts off a running gateway

**Found by** an independent test of the manual.

**How it shows.** After the three steps with a `rolling-restart` each, a gateway answered every command with `NOTAPPLIED`. Its readiness probe and `status --check` still passed.

**Cause.** A gateway reads `tls.enabled` and `tls.transitional` only at its start, and `rolling-restart` does not know gateways. The manual did not mention them.

**Fix.** A gateway rereads both settings with its other files, and applies them to new connections in both directions. Each step is safe before the replicas have restarted, because the previous step has made them accept both forms. An invalid file is reported as a failed reload.

**Cost.** Step 3 ends new plain-text connections to a gateway when its file changes, not at its next restart. Open connections keep their form.

**Test.** `GatewayProcessTest.gatewayServesAfterTheReplicasHaveEnabledTls`.
