# redis-py's asyncio client applied writes twice in planned changes

**Found by** an independent test of the clients: 9 to 27 doubled writes for each leader transfer or slot move.

**Cause.** At every fifth `MOVED`, the library closes its connections to all nodes and sends the writes in flight again. The manual's settings left that on.

**Fix.** The documented settings have `reinitialize_steps=0`. The server cannot prevent it: it must send `MOVED`, and cannot recognize a repeat without `RJ.ONCE`. With the library's default, the bug remains.

**Cost.** None was seen; `ClientRecoveryTest` runs the blocking client with the setting.

**Test.** `ReconnectionTest.writeThatIsResentAfterAnUnreadReplyIsAppliedOnce`, expected to fail, shows [what remains](resent-requests-on-a-new-connection.md). No test runs the asyncio client.
