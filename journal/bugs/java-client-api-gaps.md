# Three gaps between the Java client and its manual

**Found by** an independent test of the clients.

**Fixed: `Command.read("DBSIZE")` threw**, although `withSlot` sends a read without a key. The constructor required two words. A read may now have one, and its submission throws unless it has a slot.
`CommandsTest.readWithoutArgumentsNeedsASlot` covers it.

**Fixed: `readonly` got `NOPERM` for a `Transaction` of reads.** The server classified `RJ.TXN` as a write by its name. That user now runs a variant that is a read, with the same parser.
It replies `NOPERM` before it evaluates anything if a step is a write. Within `MULTI`, that error is therefore in the reply of `EXEC`.
A planned handover redirects the variant instead of forwarding it, since the successor would select the command by its name.
`HandshakeTest.readOnlyUserRunsATransactionOfReads`, `readOnlyUserRunsNoWriteInATransaction` and `ForwardingTest.redirectsATransactionOfTheReadOnlyUser` cover it.

**Fixed: after `close()`, a callback that always retries recursed without the bound of 30.** No I/O thread was left to defer the refusal to. It now goes to the common pool after 10 ms.
Such a callback therefore loops at about 3,000 retries a second instead of overflowing its stack.
`CallCompletionTest.closedClientDefersOneOfItsRefusals` and `closedClientCompletesEachRetryAtABoundedStackDepth` cover it.
