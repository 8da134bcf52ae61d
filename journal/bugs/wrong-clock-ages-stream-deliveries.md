# One slow clock made stream deliveries look an hour old

**Found by** an independent test of the core, on real processes. Release 0.3.0 has it too.

**How it showed.** Two members were down, and a third's clock was an hour behind. `XAUTOCLAIM` then gave a delivery of a second ago to another consumer, and `XTRIM MINID` deleted a new entry.

**Cause.** Streams took the time that a majority has reached even while the clocks disagreed. That lower bound is safe for measuring an age, but not for recording a time.

**Fix.** They need an exact time, as a relative time to live does. Recording the upper bound instead would refuse nothing, but one clock that is ahead would then hide an idle consumer, and advance a stream's ids for good.

**Cost.** `XADD *`, `XREADGROUP`, claims and `XINFO` are refused while the clocks disagree.

**Test.** `UncertainTimeTest`.
