# A large sorted set could be neither imported nor restored

**Found by** an independent test of the operator's tools.

**How it showed.** `import` of 500,000 members with random scores into an idle group exited with `NOTAPPLIED overload`, in every run.

**Cause.** `RecordWriter` bounded its calls in flight by their number and bytes, which can be seconds of the leader's work, and took a refusal as fatal.

**Fix.** It also keeps at most 16,384 keys and elements in flight. It repeats a refused call for up to two minutes, and halves its window at each refusal.

**Cost.** Large collections have fewer calls in flight; the effect on their speed was not measured.

**Test.** `ImportOrderTest.aLargeSortedSetIsImportedAtTheDefaultRate`. Whether it fails without the fix depends on the leader's speed: it did with fractional scores, and once did not with integers.
