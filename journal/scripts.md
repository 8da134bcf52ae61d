# Lua scripts

## The problem

Of 24 checks of unmodified third-party software, 11 send `EVALSHA`. Scripts must follow Valkey's Lua 5.1, run in a natively compiled server, and be unable to stall or end a leader.

## A library, or an interpreter of our own

| Option | Evidence |
| --- | --- |
| LuaJ 2.0.3 or 3.0.1 | Last built in 2013 and 2015. Both corrupt numbers silently: `string.format('%d', 1799412000123)` gives -179296901, and `'' .. 1234567.89` gives 1234567.9. Its patterns and `string.rep` would also need replacing for the limits, and it has no `cjson`, `cmsgpack` or `struct`. |
| The C implementation through JNI | Not Java, and the library's native artifact was not available. |
| **Our own** | A one-pass compiler and a stack machine. Every allocation and every loop of a library function is metered. |

A stack machine was chosen over a tree walker, which was not built: Lua calls then take no Java stack, and coroutines need no thread.
Strings are Java strings with one character for each byte, so hashing and comparison are the JDK's.

`ScriptDifferentialTest` draws scripts from a grammar. The first 60,000 differed from Valkey 9.1 only in how `redis.error_reply` trims line breaks, which was fixed; 60,000 from another seed then showed no difference.
Two differences were left, and the generator avoids them: Valkey's internal field `ignore_error_stats_update` in error tables, and the quoted text in the syntax error for a bad escape.

## Limits

**Time is counted as work,** in the units of `MeteredRows`. So a script moves to a fork like any long request, and the simulator can replay it.
On a loaded machine, endless loops of 17 kinds took 0.2 to 1.7 s to reach the limit on the JVM. In the native executable, 21 kinds took 0.25 to 3.9 s; the slowest, `math.fmod` of 1e308, has since been charged by its exponent. The first limit was twice as high; a repetition after a conflict would then have outlasted the 5 s after which a router closes a silent connection.

**Memory is the reachable values.** Counting allocations alone would end a loop of `s = s .. x` that holds 200 KB. When the count reaches the reservation, a walk measures what is reachable.

**Errors keep earlier writes,** as in Valkey, whose own tests rely on that. Limits discard them.

Two faults passed all tests with a record service, and showed on real processes:

- **A thousand levels of JSON ended the leader.** The guess was 200 bytes of stack for a level. Code from the C1 compiler takes more than the JVM's interpreter, up to 1.6 KB for a level of the parser, and servers have 512 KiB. The limits are now 200 levels, and 100 for the parser. `StackUseTest` runs each recursion in 384 KiB.
- **A script with 40,000 writes never committed.** A fork reserves versions by the size of its request, and at most 16,384 for a small one. A repetition now reserves twice what the last attempt used, and a fork without effects needs none.

## Third-party software

All 24 checks pass through a gateway with a namespace, on the JVM and in the native executable. The 19 that pass on Valkey Cluster also pass directly on native replicas.

## The script cache

| Option | Verdict |
| --- | --- |
| Replicate the sources | `SCRIPT LOAD` would have to reach 400 groups, and each group added later. |
| The gateway sends the digest, and the source after `NOSCRIPT` | Inside a batch or `MULTI`, other commands have run by then. |
| **Replace the digest by the source on arrival** | No state at the leader, so forwarding, moves and repeated executions need nothing. It costs the source's bytes on each call from a gateway, and a checksum to find the compiled form. |

For a namespace the gateway puts its prefix in front of the number of keys. That keeps the number of words, on which the counts of enclosing commands depend.
