# The size of a move omitted its tokens

**Found by** an independent test of the clients.

**Symptom.** A move of few records and many tokens reported "54 of about 0 MiB", and the target's check of its free space assumed that size.

**Cause.** The estimate covered only the rows that are ordered by slot.

**Fix.** The source adds the size of all its tokens, since one slot can have them all. The progress line never shows a total below the copied size.

**Cost.** A move can ask for more free space than it needs. The size in a plan still counts only records.

**Test.** `MoveSizeTest`.
