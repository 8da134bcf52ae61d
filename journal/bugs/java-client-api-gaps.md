# Three gaps between the Java client and its manual

**Found by** an independent test of the clients.

**Fixed: `Command.read("DBSIZE")` threw**, although `withSlot` sends a read without a key. The constructor required two words. A read may now have one, and its submission throws unless it has a slot.
`CommandsTest.readWithoutArgumentsNeedsASlot` covers it.

**Open: `readonly` gets `NOPERM` for a `Transaction` of reads.** The server classifies `RJ.TXN` as a write by its name, for the access check and the execution alike. No fix was attempted.
`HandshakeTest.readOnlyUserRunsATransactionOfReads` is expected to fail.

**Fixed: after `close()`, a callback that always retries recursed without the bound of 30.** No I/O thread was left to defer the refusal to. It now goes to the common pool after 10 ms.
Such a callback therefore loops at about 3,000 retries a second instead of overflowing its stack.
`CallCompletionTest.closedClientDefersOneOfItsRefusals` and `closedClientCompletesEachRetryAtABoundedStackDepth` cover it.
