# A password rotation ended a running `import`

**Found by** an independent test of operations.

**How it showed.** After the removal of the old hash, the command stopped writing and exited with `WRONGPASS` two minutes later.

**Cause.** `ClusterClients` read the password and the CA file once. Only `changes` replaced its client.

**Fix.** Each new connection of such a client reads both, and `changes` has lost its own mechanism.

**Cost.** Two small file reads for each connection.

**Test.** `SecurityChangesTest.passwordRotatesWithoutARestart`.
