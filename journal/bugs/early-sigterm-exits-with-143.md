# SIGTERM during the JVM's start exits with 143

**Found by** an earlier test, whose record was not kept.

**How it shows.** A process that gets SIGTERM right after its start exits with 143 instead of 0. It has opened neither its volume nor a port by then.

**Cause.** `ServerMain` installs the hook that sets the exit code. Until then, the signal ends the launcher or the JVM.

**Open.** No program can handle a signal before its first instruction, so the interval can only be shortened. Each known way to do so causes a worse fault. The first three were tried with minimal programs.

| Attempt | Result |
| --- | --- |
| A trap in the launcher | The shell loses a signal that arrives just before its `exec`, so the process keeps running: 64 of 1,500 signals in the first millisecond. |
| `env --block-signal=TERM` before the JVM | The JVM unblocks the signal, and ends before `main`. |
| The same with `-Xrs`, so that a thread could call `sigwait` | The JVM reaches `main`, but SIGQUIT then kills it instead of printing its threads. The launcher's own time is not covered. |
| A launcher that stays the JVM's parent | It cannot pass on SIGKILL or SIGSTOP. |

**Test.** `EarlySignalTest`, expected to fail.
