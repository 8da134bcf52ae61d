# One failed thread start stopped all writes

**Found by** an independent review of the server.

**How it showed.** After one second without new threads, every write hung, while `status` said "fully healthy".

**Cause.** The error escaped a task on a Netty loop, which only logged it, and the write executor stayed marked as running.

**Fix.** That of [exception-in-read-round-hangs-other-clients](exception-in-read-round-hangs-other-clients.md): whatever escapes such a task ends the process, and another replica leads.

**Cost.** A leader that cannot start a thread exits.

**Test.** `NettyTaskLoopTest`.
