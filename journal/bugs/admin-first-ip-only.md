# The operator's commands tried only the first IP address of a name

**Found by** the search for twins of [the same bug in the Java client](java-client-first-ip-only.md).

**Cause.** `HttpURLConnection` connects to one address, so a member whose name had an outdated first record seemed to be down.

**Fix.** `HttpTransport` connects to each address in turn, and TLS still verifies the name. A request is executed only once.

A later review found that this stopped at a record that leads to another member, which answers with status 421, so `status` took a healthy member for stopped. That process has executed nothing, and the next address is now tried.

**Cost.** The addresses of a name share the connect timeout.

**Test.** `HttpTransportTest.triesEveryIpAddressOfAName`.
