# Redis 7.2 refuses the `DUMP` of a stream with a field of 16,378 bytes

**Found by** the project's own comparison of [RDB encodings](../rdb-import.md).

**How it shows.** Redis 7.2.11 refuses the `RESTORE` of such a payload. By the encoding, the same applies to a value of that length, and to 2,097,146 bytes.

**Cause.** A listpack element ends with its size. For exactly 16,383 bytes, Redis 7.2 and Valkey 8.0.1 expect three bytes, and Valkey 9 two. `ListpackWriter` follows Valkey 9.

**Open.** No encoding suits both, and `DUMP` does not know its reader.

**Test.** `DumpRestoreTest.streamFieldOf16378BytesHasTheEncodingOfRedis72` is expected to fail. It compares those bytes, without running Redis.
