# Groups at new addresses deadlock on each other's observers

**Found by** an independent test of the core, on real processes. **Fixed.**

**Symptom.** Most members of each group restarted at addresses that were not published yet. Each group had all its own reports, and waited for the other's observers until the address file changed.

**Cause.** A round dialed only configured addresses and those that a leader had published. The addresses that the consensus network had learned never reached it.

**Fix.** An observer's answer lists its connected group members, and a round without a quorum asks the observers' witnesses too. An inbound address is now a candidate even beside an outdated view.

**Cost.** While it lacks a quorum, a round opens one more connection for each witness of its observers.

**Test.** `ObserverRoundTest.dialsTheAddressesThatAnObserverReports`.
