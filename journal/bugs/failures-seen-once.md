# Three failures that were each seen once

**Found by** the project's own runs. **Open.** No further attempt has been made to reproduce them. A fourth, of [two racing `init`s](racing-inits-create-no-group.md), was reproduced and fixed.

- A standby's `shadow` thread spun without traffic. A [probable cause](../request-path.md) was removed, and one attempt afterwards did not reproduce it.
- Loads of values from 16 KiB to 8 MiB had unexplained failures.
- Bulk loads had 16 to 1,000 [needless elections](../needless-elections.md).

**Test.** None. Without a known trigger, no test fails deterministically.
