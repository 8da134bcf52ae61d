# An overloaded native leader exceeded its memory setting

**Found by** an independent test of overloads.

**Symptom.** With 512 MiB, 2,400 clients that pipeline `GET`s and `SET`s, and reconnect after 2 s, took a leader to 550 to 650 MiB of anonymous memory.

**Causes and fixes.** Each row is one build, with the changes of the rows above it, and one run on eight contended CPUs. The first two runs ended at 544 MiB, so they do not show whether their changes help.

| Cause | Fix | Peak |
| --- | --- | --- |
| Each connection could hold 256 uncounted requests, and a full collection copied them beyond the heap. | Requests count in small steps, and a full total lowers the allowance. `HeapSizer` collects while the heap has room for the copy. | 546 MiB |
| A guess: reads of 64 KiB wait undecoded, and fragment Netty's memory. | Reads have 4 KiB while the total is reached. The allowance is 8. | 549 MiB |
| Netty empties the socket of a client that has closed, and `InputQueue` let each exceed the budget by 128 KiB. | Such a read must fit the budget, or the connection ends. This saved about 100 MiB outside the heap. | 520 MiB |
| The requests of closed connections stayed in the write queue, uncounted: 170 MiB were live. | They count until their memory is released. Eden leaves room for the next full collection's copy. | 408 MiB |

Fewer malloc arenas, without huge pages, still gave 547 MiB with the second build.

**Cost.** Under such an overload, pipelines are decoded 8 requests at a time, and full collections are more frequent. While the pool is full, a client that closes its output behind a long pipeline loses the connection earlier.
Live small objects of over about a third of the heap still make the copy exceed it.

**A regression before the release.** The early collection first needed only an eighth of growth. Under `SET`s of 60 KB from 2,300 clients, an independent test counted 255 to 267 full collections in 70 s, which took 31 to 32 s; 0.3.0 took 12 s.
It now needs growth by half, and took 14 s in one run. The load above then peaked at 459 MiB instead of 408. All runs shared eight contended CPUs. That test also found [another bug](deposed-leader-exhausts-heap.md).

**Tests.** `RequestCountLimitTest`, `InputQueueTest`, `ClientPortTest.requestsOfAClosedConnectionCountUntilTheirMemoryIsReleased` and `HeapSizerTest.collectsTheOldGenerationWhileTheHeapHasRoomForItsCopy`. No test of the project measures the whole process under this load.
