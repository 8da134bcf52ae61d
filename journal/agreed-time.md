# The time by which keys expire

## Problem

In 0.1.0, each entry carried the leader's wall clock. A leader that was an hour ahead deleted keys an hour early. Its logged
clock also outlived it: after such a leader was killed with 200,000 keys to delete, a correct successor acknowledged
`SET a v EXAT now+600` and dropped the key, and gave `EX 60` an expiry time 3,659 s away.

## Why ten million seeds and the audit missed it

- The simulator ran the core and the storage, and neither read a wall clock. Expiry was in `records`, outside it. Its
  `CLOCK_JUMP` and `SUSPEND` faults move the monotonic clock only, yet guarantees.md listed all clock errors as harmless.
- The audit checked expiry to 5 ms, but all its processes shared one machine's clock.
- The one unit test with a fast clock had no expiring key at the jump, and polled until the TTL was right. It so accepted
  wrong answers on the way.
- A differential test once lost a key to a skewed follower, and the test was changed ([record-execution.md](record-execution.md)).
  "The leader's clock is the time" was taken as the specification, so no checker could call it a violation.

## Options

| Option | Decision |
| --- | --- |
| Voters refuse a candidate with a wrong clock | Rejected: it may have the only complete log. |
| A leader with a wrong clock hands over by itself | Not built. It must answer correctly until then anyway, and the balancer would move the leadership back. |
| Log the majority's raw samples | Rejected: they are up to 75 ms old on an idle group, so `SET NX` would find a lock that has expired. |
| One time, the median of the answers | Rejected: two wrong clocks of five are a majority of three answers. A mutant shows it. |
| One time, the one that a majority has reached | Rejected: it is a lower bound, so a TTL that starts from it ends early. A mutant shows it. |
| Separate clock messages | Rejected: appends and responses already flow each heartbeat. The fields add 18 and 17 bytes. |
| Two bounds, extrapolated on the leader's monotonic clock | Chosen; [clocks.md](../docs/clocks.md) has the rules. |

Four details follow from that choice:

- **The echo.** After a pause, old responses wait in the leader's sockets and look fresh. A response therefore echoes when its
  append was sent, which also gives the upper bound.
- **The reader checks the age.** The write thread may wake from a pause before the core does.
- **The first majority may contain the wrong clock.** A new leader that is ahead, plus two followers, gives a current time an hour
  ahead. So a majority that disagrees waits for the other voters. I expected that to cost a round trip. The scenario with a
  powered-off member showed that it costs an election timeout if that member's connection is still open. It was kept, since it
  happens only with a wrong clock.
- **The leader's clock stands in for a follower's upper bound** if it is consistent with the sample. Otherwise the network's delay
  would enter every TTL of a healthy group.

A first design discarded the samples at any 10 ms step between the leader's two clocks. A frozen wall clock would then have stopped
the writes, so only a gap beyond the election timeout counts.

With three of five up and one of them wrong, no rule is exact: the leader cannot tell one wrong clock from two. The bounds then
separate, and keys live too long. A group with three upgraded members is the same case: with the leader an hour ahead, no key
expired early, but `EX 60` lasted 3,660 s. Their median would be exact for one wrong clock, and would delete keys for two.

These would give the leader more evidence. None was built, and the case stays a stated limit.

| Option | Why not |
| --- | --- |
| The witness's clock breaks the tie for the start of a TTL | Exact for one wrong clock. But with a member down, the witness would count among the two wrong clocks, and keys could be deleted early where they now only live too long. |
| Keep the last samples of the members that are down | They end with the leader's term or its next stall, and rest on its monotonic clock for hours. |
| Refuse relative TTLs while the bounds are apart | One wrong clock would stop every write with `EX`. |

## A logged clock that is already ahead

| Option | Decision |
| --- | --- |
| Set it back at once | Rejected: keys that clients saw expired would return. |
| Store the old clock with the last version that it applies to | No wait, but a new record format, which a mixed group cannot use. That is where the case arises. |
| Delete the expired keys first, while writes wait | Chosen. With 199,489 such keys on volumes of 0.1.0, writes got `NOTAPPLIED` for 3.1 s after a cold start (one run, on a busy 32-core VM). |

## Evidence

| Check | With the leader's own clock | With the agreed time |
| --- | --- | --- |
| Seeds with wrong wall clocks | `KeysNeverExpireEarly` fails | 0 of 100,000 fail |
| `ClockSkewTest`, an hour ahead and behind | Both fail | Both pass |
| `python3 -m audit --faults skew_two_clocks --seed 1` | 28 and 27 violations of `keys_expire_on_time` | None, at the same 5 ms tolerance |

The tests preload a small library instead of libfaketime: it needs no package beyond the compiler, and changes only `CLOCK_REALTIME`.
Errors of the monotonic clock are tested in the simulator and in unit tests only.
