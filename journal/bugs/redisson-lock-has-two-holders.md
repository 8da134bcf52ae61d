# A Redisson lock had two holders

**Found by** an independent test of the gateway.

**How it showed.** One client held two locks at a gateway without a namespace. After 30 s another client acquired one of them, and the holder got no exception.

**Cause.** Redisson renews all locks of a client in one script, which got `CROSSSLOT`. It only logs that error. Its sources show what each version does against a single address:

| Version | Renewal |
| --- | --- |
| Up to 3.43 | One script for each lock |
| 3.44 to 3.52 | One script for up to 100 locks, and another for read locks |
| 4.0 to 4.3.0 | The same. It probes for `CROSSSLOT` with `MGET`, which a gateway answers. |
| 4.3.1 to 4.7 | It probes with a script, but then puts all locks in slot 0. |
| From 4.8 | It probes, and renews by slot. |

**Fix.** `LockRenewalRequest` recognizes the three forms of that script by their text and the layout of their arguments, runs one script for each lock, and joins the replies. Only a script that would get `CROSSSLOT` is examined. The README starts a gateway with a namespace for queues and locks.
The first version still failed with Redisson itself, which sends `EVALSHA` first: an unknown script now gets `NOSCRIPT` before `CROSSSLOT`.
Another guess was that every version with a probe is safe; the sources refuted it. Refusing `lock()` would have needed the same recognition of a script, and would have broken clients that hold one lock.

**Cost.** The gateway knows one library's scripts. The renewal is not atomic across locks, which it need not be. A Redisson whose keys are split in other scripts still gets `CROSSSLOT`, as an exception.

**Test.** `SequencerTest.renewalOfLocksRunsInTheSlotOfEach`, with stand-ins for the scripts. Redisson itself is in no test of the project. In one run outside it, versions 3.50, 4.7 and 4.9 each kept 12 plain, read, write and fair locks for two and a half leases.
