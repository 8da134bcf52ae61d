# A hook's children ran on after its timeout

**Found by** an independent test of the operator's tools.

**How it showed.** Six seconds after `rolling-restart` had exited, a child of its hook killed the member.

**Cause.** Only the shell was ended.

**Fix.** The shell and its descendants are killed.

**What remains.** A command that the hook has started on another machine may still run. The error says so.

**Cost.** None.

**Test.** `ShellHookTest`.
