# One wrong clock gave wrong times to live while two members were down

**Found by** the project's own analysis, which `docs/clocks.md` listed as a limit. An independent test showed it on real processes.

**Symptom.** With two of five members down and a third clock an hour ahead, `TTL` of a key set with `EX 600` was 0, and `EX 2` lasted an
hour. With the clock behind, a key with `EX 2` was still returned after 6 s.

**Cause.** With three samples, the two bounds of the agreed time are the slowest and the fastest clock. Commands used them however far apart they were.

**Fix.** While the bounds are over a second apart, a request is refused if it needs a relative time, or meets a key that expires between them.
The refusal rolls the whole request back. A streamed `MGET` looks its remaining keys up first. Taking the median of three would have kept
serving, but two wrong clocks, a minority of five, could then expire keys early.

**Cost.** Availability: in that state, relative times to live and the keys in question get `NOTAPPLIED`, even a plain `SET` of such a key. The
same holds while the quickest recent round trips to a majority take over a second.

**Test.** `UncertainTimeTest`. `AgreedTimeTest.keyExpiresOnlyWhenAMajorityHasReachedItsTime` expected the old answers. It now checks that the
keys still exist once the clocks agree again. `keyOutlivesTheFastestClockAndATimeToLiveStartsAtIt` keeps the old assertions, with clocks a second apart.

**Why the witness's clock is no remedy.** With it, three of the four remaining clocks would agree. But two wrong data clocks and a wrong witness, beside one correct member, give the same four readings, and must expire no key: `LEAD_WITH_WRONG_CLOCKS` has those three wrong.
Serving in one case means a loss in the other.

**Open.** `ClockErrorTest.timeIsCertainDespiteOneWrongClockWhileTwoMembersAreDown` is expected to fail, and shows what remains.

**A second reading** confirmed that for wall clocks alone, but the members also have [steady clocks](../../docs/clocks.md#steps-of-the-wall-clocks). If those of all three live voters agree with each other and with two wall clocks, the third clock's own member contradicts it.
With two wrong clocks instead, the correct member's steady clock would contradict both. So a step, or a skew that began while a majority was correct, can be served. Only three restarted members, or a drift of both clocks of a member, remain ambiguous. That was not built.
