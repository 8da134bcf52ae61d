# The feed forked a stream when a group exchanged its last slots

- **Found by** an independent test of slot moves.
- **Symptom:** after two concurrent moves, `changes --until-current` never exited. Its cursor had two streams of one group, one of them blocked.
- **Cause:** one entry released the group's last slots and acquired others. The writer started a new stream, since the group owned nothing between the two steps. The reader saw only the entry's last ownership, so the old stream acquired the slots too.
- **Fix:** the reader ends a stream at an entry that starts a later one, with the ownership from before the acquisition (`StreamStarts.limitToStream`). The writer is unchanged, so logs that already have such an entry are read correctly.
- **Cost:** none. A cursor with which an earlier build has passed such an entry is not repaired: if `hasReached` stays false, start again from the existing data.
- **Test:** `FeedExchangeTest`.
