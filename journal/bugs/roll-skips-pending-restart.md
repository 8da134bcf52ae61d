# With the Kubernetes hook, `rolling-restart` can stop two members together

**Found by** an independent test of rolling restarts, with an imitation of that hook.

**How it shows.** A crashed member restarted by itself between the call of the hook and the requested stop. The command took that for its restart, and stopped the next member. The group of five kept its quorum.

**Cause.** Any later generation counts as the restart, and the hook returns as soon as the pod's deletion is accepted.

**Fix.** The hook polls the pod until it is gone, or is a new one without a `deletionTimestamp`. The job may therefore also get its pods.

**Test.** `RestartJobTest.hookWaitsUntilTheDeletedPodIsGone` runs the generated hook with a fake `curl`. No kubelet was run.
