# The dashboard showed wrong rates, and lacked the command that it advised

**Found by** an independent test in a browser, on a real cluster.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A port in use gave a bare `BindException` | It was not translated | The error names the address and `--listen` | `DashboardServerTest.namesTheAddressThatIsInUse` |
| On a phone, a group opened scrolled past its state | A change of the URL's fragment keeps the scroll position | A group opens at the top | `DashboardServerTest.opensAGroupAtTheTopOfThePage` |
| A third of the true rate for 12 s after a leader's kill | `GroupTraffic` summed the members that answered, and the killed leader had served most of the window | If a member's counts are missing, the rate is the leader's since it started to serve, or unknown. A total names how many groups it covers | `GroupTrafficTest`, `TrafficWindowTest` |
| Unmeasured values were shown as 0 | A member reports a latency without samples as 0, and small values were rounded to 0 | They are shown as a dash, and as `<0.1` | `DashboardServerTest.showsNoZeroForAnUnmeasuredLatency` |
| The advice named `declare-lost` without the command | Only the text of `status` chose the members that may be declared | The server adds that text to each group | `DashboardServerTest.showsTheCommandThatDeclaresALoss` |

**Cost.** `serving_millis` in a process's status. While a member is down, a group whose leader runs an earlier build shows no traffic.
