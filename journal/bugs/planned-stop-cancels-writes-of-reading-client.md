# A stop lost the element of a client that kept reading

**Found by** an independent test of recorded histories.

**How it showed.** A client pipelined pops of large elements, and read them at 1 MB/s. At the deadline of the gateway's stop, the rest got `UNKNOWNOUTCOME`, and one element was gone. A replica's relay did the same.

**Cause.** The deadline cancelled every call, also one whose reply only waited for the client to take earlier ones.

**Fix.** At the deadline, `Sequencer.finishSentWrites` refuses the unsent commands. The cancellation waits while a write's reply is yet to be fetched again, or its call is under 5 s old, unless the client takes nothing for 60 s.

**Cost.** A stop can take 5 s longer if a group is down, and as long as a slow client needs for up to 40 MiB of replies, as before.

**Test.** `StopLoad.checkStopAtDeadline`, with a mutant in `BlockingMutationTest`; `SequencerTest.stopWaitsForTheReplyToASentWrite`.
