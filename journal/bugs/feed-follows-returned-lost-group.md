# A returned lost group reported a feed as current

**Found by** an independent test of the feed's fixes.

**How it showed.** A group without slots had claimed those of a lost group, and acknowledged a write. The lost group started again. `changes --until-current` exited with 0, without that write.

**Cause.** A request was held only if the slot of its key was disputed, but a feed request reads all slots of its cursor.

**Fix.** It is held while any slot of the group is disputed, like a command without a key.

**Cost.** The feed of such a group waits until the dispute is resolved.

**Test.** `SlotOwnerTest.returningLostGroupServesNoFeed`.
