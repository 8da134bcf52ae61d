# With the Kubernetes hook, `rolling-restart` can stop two members together

**Found by** an independent test of rolling restarts, with an imitation of that hook.

**How it shows.** A crashed member restarted by itself between the call of the hook and the requested stop. The command took that for its restart, and stopped the next member. The group of five kept its quorum.

**Cause.** Any later generation counts as the restart, and the hook returns as soon as the pod's deletion is accepted.

**Open.** No fix has been tried yet. The hook could wait until the pod with the old UID is gone, which needs the permission to get pods.

**Test.** `RestartJobTest.hookAsksWhetherTheDeletedPodIsGone` is expected to fail. It runs the hook with a fake `curl`.
