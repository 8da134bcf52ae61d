# `import --source` joined an older snapshot

**Found by** an independent test of migrations from Valkey.

**How it showed.** With disk-based replication on Redis 7.0 and a dry run in progress, 800 of 900 keys were imported.

**Cause.** Redis attaches a replica to a running snapshot, and expects it to read the later commands.

**Fix.** The import waits until `INFO` shows that the running snapshot has ended, so any that it joins began after its start. Comparing `repl-offset` was rejected, because a server without a backlog neither advances nor stores it.

**Cost.** A wait, also for a `BGSAVE`, for which `SYNC` would have waited.

**Test.** `ValkeyProtocolTest.waitsUntilTheRunningSnapshotHasEnded` checks the wait, but passed without the call to it. `ValkeySourceTest` fails without that.
