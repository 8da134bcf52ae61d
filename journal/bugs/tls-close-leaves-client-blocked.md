# A closed TLS 1.3 connection stayed blocked

**Found by** an independent test of clients.

**How it showed.** redis-py's asyncio client cancelled a `BLPOP`, which closes its connection. That connection took the next element.

**Cause.** asyncio sends `close_notify`, and its FIN only after the server's answer or 30 s. Only the alert of TLS 1.2 ended the input. The earlier test used the JDK's client, which sends a FIN at once.

**Fix.** `HalfCloseSslHandler` also ends the input when the engine has taken the alert of TLS 1.3.

**Cost.** None.

**Test.** `ClientTlsTest.closeNotifyWithoutAFinEndsABlockedCommand`.
