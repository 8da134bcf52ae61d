# A witness failed its probes after `remove-group`

**Found by** an independent test of the operator's tools.

**How it showed.** `safe-to-stop` answered 503, "group 1 has no serving leader", until the witness was restarted.

**Cause.** The probes used the groups of the process's start.

**Fix.** Both probes skip the groups that the reloaded layout has removed.

**Cost.** None.

**Test.** `ServerProcessTest.aWitnessPassesItsProbesWithoutARemovedGroup`.
