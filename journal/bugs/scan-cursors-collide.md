# Two keys with one fingerprint made `SCAN` skip keys

**Found by** an independent reading of the code. A search of random names found such a pair within seconds.

**How it showed.** One scan stopped before the first key of the pair, and another scan then stopped before the second. The first scan continued at the second key, and omitted those between them.

**Cause.** A cursor must be a number below 2^53, so it holds the slot and 39 bits of the next key's checksum. The table of recent cursors kept the later of two keys.

**Fix.** The table keeps the first key, and a page does not end before a key whose cursor is taken. Keeping the lower key instead could return a scan to the same page forever.

**Cost.** Such a page has one more key.

**Open.** If the leader has changed or has issued 1,024 further cursors, the second key can still take the role of the first: when the first was deleted, or another scan has just stopped before the second.
No cursor of that size can name each key. Numbering the cursors would be exact, but each leader change would start a slot over, and a namespace is one slot.

**Tests.** `ScanTest.concurrentScansOverKeysWithOneFingerprintReturnEveryKey`; the test after it is expected to fail.
