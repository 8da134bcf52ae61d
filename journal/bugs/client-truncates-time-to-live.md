# The Java client truncated a time to live

**Found by** reading.

**How it showed.** For 500 µs, `Commands.expire` sent `PEXPIRE key 0`, which deletes the record at once, and `Commands.set` sent `PX 0`, which is an error. For 1.9 ms, both sent 1 ms.

**Cause.** `Duration.toMillis` truncates.

**Fix.** The client rounds up, so a record never expires early. Refusing fractions was rejected, because most results of `Duration.between` have one.

**Cost.** A record may live for up to 1 ms longer than asked.

**Test.** `CommandsTest.timeToLiveIsRoundedUpToMilliseconds`.
