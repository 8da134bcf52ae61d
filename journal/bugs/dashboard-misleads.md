# The dashboard shows wrong rates, and lacks the command that it advises

**Found by** an independent test in a browser, on a real cluster.

| How it showed | Cause | State | Test |
| --- | --- | --- | --- |
| A port in use gave a bare `BindException` | It was not translated | Fixed: the error names the address and `--listen` | `DashboardServerTest.namesTheAddressThatIsInUse` |
| On a phone, a group opened scrolled past its state | A change of the URL's fragment keeps the scroll position | Fixed: a group opens at the top | `DashboardServerTest.opensAGroupAtTheTopOfThePage` |
| Unmeasured values were shown as 0, and a third of the true rate for 12 s after a leader's kill | From reading: `GroupTraffic` sums the members that answer, and the killed leader had served most of the window | **Open.** | `GroupTrafficTest.rateIsCorrectOrUnknownAfterTheLeaderIsKilled`, expected to fail |
| The advice names `declare-lost` without the command | Only `StatusText` chooses the members that may be declared | **Open.** `rejoindb status` prints it | `DashboardServerTest.showsTheCommandThatDeclaresALoss`, expected to fail |

The fixes cost nothing. None has been tried for the open parts.
