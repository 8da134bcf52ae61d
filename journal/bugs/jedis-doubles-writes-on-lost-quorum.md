# With the manual's settings, Jedis and ioredis applied writes twice when the leader lost its quorum

**Found by** an independent test of the clients, which paused both followers for 2.5 s.

**Symptom.** Nearly every `INCR` in flight counted twice, without an error.

**Cause.** `UNKNOWNOUTCOME` comes when the leader steps down, after about 1.7 s, and is withheld for up to 0.5 s more. The manual prescribed socket timeouts of 1 and 2 s, so the libraries resent first.

**Fix.** The documented timeouts are 3 s. Answering earlier was rejected: the leader may resume, and a read after `UNKNOWNOUTCOME` would then not show the outcome. A library with a shorter timeout, such as Jedis's default of 2 s, can still repeat a write.

**Cost.** Jedis leaves a paused leader after 12.5 s instead of 3.1 s, and redis-py after 6.1 s instead of 4.0 s (medians of 8; the later run was on a busier machine). Jedis's longer retry duration also lengthens its backoff after a kill.

**Test.** `ReconnectionTest.writeThatIsResentAfterAnUnreadReplyIsAppliedOnce`, expected to fail, shows [what remains](resent-requests-on-a-new-connection.md). The timeouts have none: it would race the server's timers against the library's on a loaded machine. `ClientRecoveryTest` runs with the new settings.
