# One transaction in the feed exhausted the heap of each leader

- **Found by** an independent test of the clients and the feed.
- **Symptom:** a consumer read a transaction that incremented a field in 19,000 small hashes of 128 fields. The leader exited with `OutOfMemoryError`, and so did the next one when the consumer resent its request.
- **Cause:** a small hash is logged whole, and the feed made five objects of each field. It reserved memory for each change, not for each field, and only after decoding.
- **Fix:** a small hash stays encoded up to the socket (`PackedFields`). `ChangeDecoder.estimateOverheadBytes` counts the changes and the fields of large hashes first, and the reply reserves that. `rejoindb changes` builds the JSON of one change at a time.
  A first version reserved while it decoded. It was dropped on reading `MemoryShortageException`: above an eighth of the heap a retry gets only what it asked for, so the entry would have been decoded again for each further KiB.
- **Cost:** a second pass over each entry that a consumer reads; not measured. The Java client still decodes a reply into objects for each field.
- **Tests:** `FeedMemoryTest.replyHoldsSmallHashesWithoutAnObjectForEachField` and `fieldsOfALargeHashAreReservedBeforeTheyAreDecoded`.
