# The time that tests take

On 32 cores, the quick tier took 3 min 10 s, and the module `simulation` 7 min 21 s of the full tier. The figures below are from four shared cores of an Intel Xeon VM, one run each, so only CPU times compare.

## Mutants

A mutant's search was `anyMatch` on a parallel stream of up to 2,000 seeds. A match stops only the task that found it and those that have not begun. On 32 cores, each of 32 threads therefore finished about 15 seeds, in cold code, and four JVMs did so at once.
That is inferred from the stream's implementation. `SeedSearch` hands out the same seeds one at a time to at most eight threads, and starts none after a match.

| Option | Result |
| --- | --- |
| **`SeedSearch`** | Chosen. A search costs the seeds up to its first match, and at most seven more. |
| **One JVM for every four cores, instead of eight** | Chosen. Most of the remaining work is on one thread: compiling patches, scenarios and experiments. |
| Start at a seed that is known to match | Rejected: any change of the simulator changes what a seed does. |
| `-XX:TieredStopAtLevel=1` for the module | Rejected. `ForwardingMutationTest` took 29 instead of 59 CPU seconds, but `DegradedMemberTest` had not ended after 100, instead of 72. |
| That flag in a second execution for the mutants | Not tried. The executions would run in turn, and `-Dtest` would run a class in both. |
| Start `acceptance` beside `simulation` | Not tried: its tests have timeouts. |

## The quick tier

It needs about 20 CPU minutes, which is under 40 s of 32 cores. But Maven starts a module only after the tests of its dependencies, and the longest chain has twelve modules.

| Option | Result |
| --- | --- |
| More test JVMs for each module | Estimated at 2 min 35 s from the times of the classes: each module still waits for its longest class, which mostly sleeps. |
| A Maven extension that starts a module after its dependencies' compilation | Not available in the repository that the build used |
| **Compile once, and then start one Maven process for each module** | Chosen, as `scripts/test-quick`. The time is that of the compilation and the longest module. Each process costs a few CPU seconds. |

The full tier keeps Maven's order, which keeps `acceptance` apart from the other modules.
