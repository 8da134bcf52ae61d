# Executing commands: order, layout, expiry and cursors

These choices were made by argument before the first run; the rejected options were not built.

## The order of one connection's pipeline

Writes go through the log and reads do not, yet `SET k; GET k; SET k` must run in order.

| Option | Why not |
| --- | --- |
| Wait whenever a read follows a write, or a write a read | One commit for each switch: about a thousand switches a second. |
| Send a mixed pipeline through the write executor | Full order, but all its reads, with their disk misses, on one thread. |
| **Send only the reads that share a slot with a write in flight** | Chosen. Writes keep their order, and so does each slot. Between slots a cluster has no order anyway. |

A write takes along the earlier reads of its slot that have not run yet, and so does not wait for them.

## Small hashes

A row for each field makes an update cost that field, but an order of ten fields would cost eleven rows to
create or delete, and a scan to read. A hash of up to 2 KiB and 128 fields is therefore one row. The price is
that an update of such a hash logs up to 2 KiB.

## Expiry

Deleting a key through the log whenever a read finds it expired is simple, but a range may pass a million
expired rows. A logged clock needs one small entry however many keys expire. Its weakness is that one leader
whose clock is years ahead would stop time for all later ones. It may therefore go back, but only once no key
that it declared expired is stored any more.

## SCAN cursors

Clients parse a cursor as a number, so it cannot be a key, and a table of cursors is lost at failover. An
index ordered by hash would cost a second row for each key. A cursor is instead a slot and a 39-bit
fingerprint of the next key, which any leader can search for within that slot. The fields of a large hash need
no order, so they are stored by CRC, and that is the cursor of `HSCAN`.

## What the comparison with Valkey found

The differential test passed at its first run, which proved nothing, so two bugs were planted together (63
bits of float precision, and `>=` for `EXPIRE GT`); all three seeds then failed. Sixty seeds of 5,000 commands
gave two kinds of difference, neither a bug in the store:

- `DBSIZE` after `MSETEX` with a time in the past. Valkey stores the expired keys and counts them until a
  lookup, which a direct session confirmed. The test now looks the keys up first.
- One key vanished at a failover. The test had left the follower's clock a week ahead, and as the new leader it
  rightly deleted a key with two days to live. The test now sets both clocks.

Valkey's hash tests call `MEMORY USAGE` outside any test, which ended the whole unit after two tests. With
that command added, 72 pass.

## The service alone

`RecordBenchmark`, as reported in commit 95fa563. These figures are from a 32-core AMD EPYC VM under other
load (load average 25 to 85), so they are low.

| Workload | Requests/s |
| --- | --- |
| `SET` | 94,000 to 102,000 |
| `RJ.ONCE … SET`, sequenced tokens | 80,000 to 94,000 |
| `RJ.ONCE … SET`, other tokens | 60,000 to 69,000 |
| `GET` | 1,800,000 |
| 20% `SET`, 80% `GET` | 490,000 |
