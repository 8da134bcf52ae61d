# `Command.read` ran a writing script twice

- **Found by** an independent test of the Java client.
- **Symptom:** with `Command.read("EVAL", …)` of an `INCR` and ten kills of the leader, the counter was about 130 too high.
- **Cause:** a read is resent without a token. `Command.read` refused only the commands that write for every user, which scripts and `RJ.TXN` do not. It also took the writes of the router protocol.
- **Fix:** it sends a script in its read-only form, and refuses an `RJ.TXN` with a writing step, and those other writes.
- **Cost:** a script whose shebang lacks `no-writes` now fails as a read, even if it writes nothing. In an `RJ.TXN`, a read must say `EVAL_RO`.
- **Tests:** `CommandTraitsTest.noWriteCanBeSentAsARead`, over the command table, and `RejoinClientTest.readCannotRunAWritingScriptOrTransaction`.
