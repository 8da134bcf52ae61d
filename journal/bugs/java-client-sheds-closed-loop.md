# Overload errors made the Java client take a closed loop for an open one

**Found by** an independent test of the clients. Once, a client with a constant concurrency of 3,000 had 501 calls shed while another one overloaded the groups.

**Cause,** from reading; the run was not repeated. A call that failed with the leader's overload error stayed in the client's count of unanswered calls, whose growth marks an open loop.

**Fix.** Such a call leaves the count. One that times out stays until its reply, since it still occupies the connection.

**Cost.** Throughput under overload was not measured again.

**Test.** `GroupRouterTest.callThatFailsWithAnOverloadErrorIsNotCountedAsUnanswered`.
