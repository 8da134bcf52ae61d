# On Kubernetes, the controller releases a second volume while a replacement is pending

**Found by** an independent test of the controller, with a mock of the API server.

**How it shows.** Two nodes with members of one group were down, and the first new pod stayed pending. The second claim was deleted 30 s after the first.

**Cause.** The hook lists a pending member only as `detached`, which counts as a repair only while the call is recent.

**Fix.** With `--keep-names`, a silent seat with a `detached` line and no `member` line counts as a running repair, and is logged as a wait. A fenced member does not wait for it, since its start releases no intact volume.
The pause for a mass failure also counts other applications' down machines, without which the outage of a zone looked small. A first attempt counted only machines with members on both sides, so that any two failures paused a small cluster for good.

**Cost.** A member of a down machine waits as long as the other's pod is pending.

**Tests.** In `ControllerRoundTest`: `keepsASecondVolumeWhileTheFirstReplacementIsPending`, `replacesAFencedMemberWhileAnotherReplacementIsPending` and `machinesWithoutMembersDoNotHideAMassFailure`. The simulator has no pending pods.
