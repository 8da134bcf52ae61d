# `force-recover` from a log before format 4 gave a moved slot two owners

**Found by** an independent test of the operator's tools.

**Symptom.** The command accepted the log while the slot's new owner had no leader, or was missing from the command's `group-changes`.

**Cause.** It trusted the applied state of any running majority. A restarted replica without a leader has applied only what its store had flushed.

**Fix.** `RecoverySourceCheck` needs a confirmed leader that has applied its log in every other group, and refuses an outdated `group-changes`. A leaderless group passes only if the same command recovers it from such a log, or all its replicas run on empty volumes.

**Cost.** Such a recovery waits for the other groups' leaders. Several groups with such logs need one command.

**Test.** `RecoveryOperationsTest.forcesNoRecoveryFromAnEarlierFormatWhileAnotherGroupHasNoLeader` and `forcesNoRecoveryFromAnEarlierFormatWithAnOutdatedConfiguration`.
