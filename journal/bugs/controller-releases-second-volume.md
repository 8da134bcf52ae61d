# On Kubernetes, the controller releases a second volume while a replacement is pending

**Found by** an independent test of the controller, with a mock of the API server.

**How it shows.** Two nodes with members of one group were down, and the first new pod stayed pending. The second claim was deleted 30 s after the first.

**Cause.** The hook lists a pending member only as `detached`, which counts as a repair only while the call is recent.

**Open.** No fix has been tried yet. A silent seat with a `detached` line and no `member` line could count as a running repair. The simulator has no pending pods.

**Test.** `ControllerRoundTest.keepsASecondVolumeWhileTheFirstReplacementIsPending` is expected to fail.
