# DUMP, RESTORE and the import of RDB files

## Problem

Data could leave Valkey only by a scan of strings and hashes. Spring Session also renames a session across slots with `DUMP` and `RESTORE`.

## Options

Only the chosen design was built.

| Option | Why not, or why |
| --- | --- |
| Send one `RESTORE` for each key | A collection of over about 100,000 elements exceeds the limit of one request. |
| Act as a replica of the source | It could follow later writes, but would have to execute Valkey's command stream, across slots. `--source` only fetches a snapshot, with `SYNC`. |
| `SCAN` and `DUMP` on a running source | It works where `SYNC` is forbidden, but is no snapshot, and one large key blocks the source. |
| **Decode each value into the elements of `RJ.LOAD`, and convert the file to the lines of an export** | Staging, pacing, resumption and the checks after a forced recovery exist there. It costs a temporary file, and two more passes. `RESTORE` uses the same decoder. |

`DUMP` writes only plain encodings, apart from the listpacks that a stream requires. Valkey converts them as it loads.

## What was learned

- Valkey 8.0.1 and 9.1.0 disagree on the trailing size of a listpack element of exactly 16,383 bytes: three bytes, or two. The reader takes both. The writer follows 9.1, so 8.0.1 may refuse a stream with a field of 16,378 bytes.
  Redis 7.2.11, with `sanitize-dump-payload yes`, did refuse it, and took every other value of `DumpRestoreTest`. A string of that length has only one encoding, so no payload suits both. The next such size, 2,097,146 bytes, was not run.
- `DumpRestoreTest` exchanges every encoding that Valkey 9.1 writes, in both directions. Valkey's own tests cover the first two revisions of streams. For ziplists it compares the values of a hash, a sorted set and a list that Redis 6.2.6 has dumped.
