# `MULTI` or `UNSUBSCRIBE` corrupted the Java client's other calls

- **Found by** an independent test of the Java client.
- **Symptom:** after `Command.read("MULTI")`, a `set` on the same connection returned true for `QUEUED`, and was never applied. Behind an `UNSUBSCRIBE` with two replies, a `get` returned another key's value.
- **Cause:** `Command.read` and `Command.write` took any name, while a connection assumes one reply for each request and no state. The decoder of `SET` took every reply but nil as success.
- **Fix:** the client fails the commands that `CommandTraits` lists as changing a connection. A first version threw when the command was built, which ends a program that only submits it and ignores the result. `Command.read` also refuses a write, which it would resend without a token. `SET` accepts only `OK` and nil.
  A list of permitted names was rejected: a client would then refuse the commands of later servers. The client cannot depend on the servers' tables, which need Java 25, so a test compares the two.
- **Cost:** a few lookups of the name for each call; not measured. A program that sent a write through `Command.read` now gets an exception.
- **Tests:** `CommandTraitsTest`, `RejoinClientTest.commandThatWouldCorruptOtherCallsIsRefused` and `setConfirmsNoReplyButOk`.
