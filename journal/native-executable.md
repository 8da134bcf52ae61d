# Compiling the servers ahead of time

## Problem

Every restart ran cold code. A JVM needed about 2 CPU seconds and 460 ms from exec to proven, and went on compiling for tens of seconds, on machines that also
host leaders. Rolling 24 groups on 32 cores gave the worst group a write p99 of seconds. [JVM options](jvm-options.md), the [AOT cache](start-cost.md) and
[mirrored requests](warm-standby.md) had each removed a part of that, and had run out.

## Options

| Option | Finding |
| --- | --- |
| A complete GraalVM or Mandrel | Neither is in Debian or conda-forge. |
| GraalVM's Maven artifacts | Chosen. They lack the parts below. This is not a configuration that GraalVM supports, so the version is pinned, and the JVM remains. |
| Compiled methods in the AOT cache | Not in JDK 25. |
| CRaC | Temurin lacks it. A restored process would also repeat its random state. |

| Missing from the artifacts | Replacement |
| --- | --- |
| The `native-image` driver | `scripts/build-native.sh` runs the builder's main class. |
| The JDK's static libraries | Linker scripts name its shared libraries, and `jvm_library.c` is their `libjvm.so`. Any other `JVM_*` function aborts. In a disassembly, the executable's 190 imports called none of those directly. |
| GraalVM's own C libraries | `runtime_support.c`, and generated headers |
| The FFM module | Substitutions for `Downcall` and for the accessors of `MemorySegment` |
| Container support | The launcher reads the cgroup, as it already did for memory. |
| A CRC32C intrinsic | The CPU's instruction, from C, without pinning the array. Its gain was not measured by itself. |

## What is fixed at build time

A static initializer that runs in the builder gives every process the same values. For a random number, that would defeat generations and nonces.

| Option | Finding |
| --- | --- |
| Build time, with a list of exceptions | A prototype did this. Its list missed `NetUtil`, which reads `somaxconn`, and Netty's direct memory limit. New code would be unsafe by default. |
| Run time, with a list of exceptions | Safe, but a new `VarHandle` would silently be interpreted, and every class would pay for initialization checks. Not built. |
| A static call graph | It needs a points-to analysis for lambdas and virtual calls. Not built. |
| Running each initializer in a class loader that traps impure operations | Chosen. It is exact for the path that the builder would take, and needs 3 s. |

The probe has a list of the JDK's pure classes, and treats everything else as impure. An initializer that catches `Throwable` cannot hide a trap, and its dependents fail with it.
Of 5,667 classes, 204 were left to run time. Netty's core probes `Unsafe` and reads its options in initializers, so those operations are listed class by class, with reasons.

## Failures

A first run of the 326 acceptance tests had eight failures. In five, the safe-to-stop probe could not open an `http` URL, because the builder omits URL protocols unless they are named.
Three tests assumed a process called `java`. Nothing had failed at build time.
A second run, of 359 tests, had one failure, in which two ioredis calls were reordered. It [did not depend on the runtime](client-profiles.md#third-decision-no-abort-for-ioredis).

## Measurements

### A start

Four restarts of an idle follower on tmpfs, on 6 busy vCPUs of a shared VM, took 48 to 52 ms from the exec of the launcher to `PROVEN`, and 0.05 to 0.06 CPU seconds in the first second.
The start path was therefore left alone.

### The heap

The default policy starts with about 35 MiB of eden, which every process soon touches. An average follower had 53 to 57 MiB of anonymous memory after 13 s of load.
`HeapSizer` sizes eden by the allocation rate instead. In the roll below, the mean of a replica was 23 to 25 MiB; a roll of two groups with the default policy had 39 MiB.
These are different runs, not a paired comparison. The limit of 128 MiB is taken from the JVM's options, and was not tuned.

### Inlining

This compiler inlines only methods below a fixed size, so `ArrayList`'s iterator and Netty's bounds checks were calls. A group of three on 6 vCPUs, shared with the generator, with
`--workload=key-value --concurrency=1024 --value-size=1KiB` on tmpfs, in two alternating runs of 6 s each, and with up to 256 MiB of eden:

| Nodes, calls, nodes of a leaf | CPU µs per operation | Operations/s | Code | Build, CPU minutes |
| --- | --- | --- | --- | --- |
| 20, 1, 40 (the default) | 14.7, 15.3 | 263,700, 243,800 | 27 MB | 8.7 |
| 60, 2, 120 (chosen) | 13.7, 13.5 | 280,900, 265,500 | 40 MB | 9.6 |

### The top rate

The JVM remains faster for a hot group. With `orders` writes alone, 2,048 in flight, and a group of three on 6 vCPUs that other jobs also used, one run gave 20,800 writes/s natively,
and one 30,700 on the JVM. Before the changes of the heap and of inlining, three runs on 32 idle vCPUs gave 25,500 to 32,600, against 70,000 to 78,000. That was not repeated.
The profile is flat. Copying arrays, the collector, and `CRC32` through JNI each take a few percent.
[The first native figures](figures-one-machine.md#the-first-native-figures) compare both runtimes at 609c6daf, with 80% reads.

In the runs of `group-cost.py` on that page, the step `warm-up`, at 1,500 writes/s and 6,250 reads/s, had a write p99 of 47, 45 and 72 ms natively, and 7.7, 8.3 and 9.3 ms for 0.2.0.
The step lasted 3 s for one and 20 s for the other, and includes the generator's own start, so these are not comparable. The cause was not examined.

### Mirrored requests

`bench --groups 24 --scenario rolling-restart --restart-interval 4s --warm-up 10s --duration 20s` on tmpfs, with 120 restarts, on an otherwise idle 32-vCPU AMD EPYC VM.
The builds alternated three times, before the change of inlining. No request failed, and no history had a violation. The worst run of each build had the most steal time.

| | Mirroring | None |
| --- | --- | --- |
| Worst group's write p99, ms | 7.5, 4.4, 4.6 | 4.3, 4.2, 6.6 |
| Cores per group | 0.79, 0.77, 0.77 | 0.71, 0.71, 0.73 |
| Slowest write of a first handover (`benchmarks/handover.py`), ms | 3.7, 3.9, 6.0 | 4.0, 3.8, 3.7 |
| The same of a second one, 6 s later | 3.6, 4.7, 4.4 | 53, 54, 54 |

The last row looked like a cold cache, but its constant size points to a timer. Without mirroring, a standby counted as cold for 10 s, so the leader probably handed over to a member
that no client was connected to. Mirroring was removed together with that timer. The JVM loses what [it gained](warm-standby.md#measurements), about 20 ms in a handover.

The AOT cache stays, because the administration commands and the fallback run on the JVM.

## Not done

A profile-guided inlining rule was not tried. [native-speed.md](native-speed.md) has the later work on speed and threads.
