# The dashboard kept accepting a removed password

**Found by** an independent test of the operator's tools.

**How it showed.** After a rotation, the dashboard answered 200 to the old password and 401 to the new one. It also sent the old password to the replicas, and showed every
group as `unknown`.

**Cause.** It read `password-hashes` once. Twins: every command read its status password and `tls.ca_file` once, and a backup its cluster secret.

**Fix.** `RereadValue` reads a file at each use, and keeps the last valid contents as a replica does. The dashboard uses it for each request, commands for each round of status
requests, and a backup for each handshake. `LoadedSecrets` did not fit: it needs the cluster secret, which a dashboard should not have.

**Cost.** One read of a small file for each use.

**Tests.** `DashboardServerTest.asksForAPasswordIfTheClusterDoesAndAcceptsOnlyGet` and `HttpGatewayPasswordTest`. No test replaces `tls.ca_file` under a running command.
