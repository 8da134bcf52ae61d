# The worst gaps among the commands

`benchmarks/driver operations --families 7,300,9000` times 43 cases at three sizes, through the Java client and Jedis. The floor is a `GET` or `SET`
of as many bytes. These are medians in ms from the first run, on a busy VM. [docs/performance.md](figures-one-machine.md#command-families) has the results.

| Case | Time | Floor | Cause | Decision |
| --- | --- | --- | --- | --- |
| `HRANDFIELD` of 10 from 9,000 fields | 5.5 | 0.5 | It read 1,024 to 2,048 fields | It samples 32. A field's chance then varies by about 18% instead of 3%, by calculation. |
| `SET IFEQ` of 900 KB | 25 | 9 | The operand was staged like a value: replicated, and then deleted | Operands are not staged, also in `DELIFEQ` and `RJ.TXN`. |
| `COPY` or first `HSET` of 9,000 fields | 122, 83 | 9 | A quarter of `COPY`'s samples looked up rows that could not exist | No lookups in a new hash. The rest is one memtable insertion per field. |
| `HGETALL` of 300 fields, each overwritten about 200 times | 3.8 | 0.9 | RocksDB's iterator seeks past the old versions of each row | Left. Flushing the memtable for scans would cause many small compactions. |
| `GETEX` of 900 KB through the Java client | 12 | 4 with Jedis | `RJ.ONCE` stores the reply | Left; `withoutToken()` avoids it. |

Commands without a key, and `MULTI`, are not timed, because the Java client does not route them.

The comparison with 0.1.0 came last, and showed that commands on thousands of existing keys or fields have become two to five times slower. That is not fixed.
Half of a large `MGET`'s samples are RocksDB lookups for its streamed reply, which bypass the row cache. The writes now run in a fork; their loss was not traced.
