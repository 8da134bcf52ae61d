# A TLS 1.2 client that shut down its output got no replies

**Found by** an earlier test, whose record was not kept.

**How it showed.** A Node.js client sent `INCR`s with `socket.end()`. With TLS 1.2, none of 40 connections got all its replies. With TLS 1.3, all did.

**Cause.** The JDK's engine answers a `close_notify` of TLS 1.2 by closing its own output, as RFC 5246 prescribes. TLS 1.3 dropped that rule.

**Fix.** On the client port, `HalfCloseSslHandler` keeps an alert from the engine once the handshake has succeeded, and ends the input instead. The server sends its `close_notify` after the last reply.
All 40 connections then got their replies.

**Cost.** The alert is not decrypted, so a forged or fatal one ends the input like a TCP FIN. No later request is executed.

**Test.** `ClientTlsTest.answersEveryRequestSentBeforeClientShutDownItsOutput`.
