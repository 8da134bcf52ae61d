# Tests of documented durations

Tests on real processes wait two minutes for each step. That once hid a DNS cache of 30 s. The simulator and the unit tests check timers exactly, but not the runtime or the libraries.

An exact limit would fail on a busy machine. `Conditions.assertWithin` therefore allows the documented duration plus 15 s, and never includes the start of a process. It notices a delay of 30 s, but not one of 3 s.

| Documented duration | Asserted by |
| --- | --- |
| A write after any two of six processes are killed: an election timeout | `WitnessTest` |
| A cold restart at new addresses: at most the witness delay | `ColdRestartTest` |
| A leader whose disk hangs or is slow is replaced after 2 to 3 s | `SyncFaultsTest` |
| A deaf leader is replaced after the election timeout, and a stalled connection after 4 s | `LinkFaultsTest` |
| A leader without a DNS record hands over after 10 s | `DnsFaultsTest` |
| A planned stop: 1 s for the handover and 2 s for the clients | `StandbyTest` |
| Secrets are reread within 0.5 s | `SecurityChangesTest` |
| A gateway answers within its default timeout of 10 s | `IndexTest` and `PartitionedIndexTest`, whose gateways have 25 s instead of a minute |

## Still with the general timeout

This list comes from a search of the manual for durations, and of the acceptance tests for assertions on time. The tests of other modules were not read.

| Documented duration | Why |
| --- | --- |
| The recovery times of the stock libraries, which `ClientRecoveryTest` only prints | They are measurements, and depend on each library's timers. |
| An idle stalled connection is replaced after 32 s, or 45 s | With the tolerance, the limit would not notice much more than the timeout does. |
| A leader with outdated password hashes or an unreachable address hands over | The test first waits for the problem, whose delay is not documented. |
| A stop is delayed for up to 6 s; a blocked shutdown, or a read error, ends the process after 10 to 15 s | Not yet tightened. |
| A copy starts within 10 s of free space; an archive is at most 10 s behind; `replace-member` stops within 5 s of its timeout | Not yet tightened. |
| Latencies and stalls in a rolling restart | They need an idle machine. `bench` measures them. |
