# The cursor file of `changes` passed lines that nobody had read

- **Found by** an independent test of the clients and the feed.
- **Symptom:** `changes --cursor-file F | consumer` was killed and started again. 280 of 300 changes never arrived, and the second run exited with 0.
- **Cause:** the cursor was saved once the lines were in the pipe's buffer. With an output file, the cursor was synced but the file was not, and the next run appended to a partial line.
- **Fix:** `ChangeOutput` releases a cursor only when the pipe has been read past its lines, or the file is synced, and ends a partial line first.
  A consumer's buffer could still hold such lines. A buffered reader reads again only when it has handled them, so the cursor now stays behind the last read that was observed.
- **What remains:** a consumer that queues lines while it goes on reading, a second pipe, and a kill after `--until-current` has exited. No producer can see those, so `--print-cursor` lets the consumer save the cursor with its results.
- **Cost:** after a kill, the lines of the last read repeat, however old they are. Up to five syncs a second of an output file. With a cursor file, `--until-current` waits for its pipe to drain; after 10 s without a read it exits, and the next run repeats those lines.
- **Test:** `ChangeOutputTest`, whose `cursorDoesNotPassLinesThatAConsumerHasOnlyQueued` is expected to fail.

**Outcome.** Every rule about what the reader of a pipe has handled was a guess. `--cursor-file` now advances only for a regular file, and a pipe needs `--print-cursor`. That deleted the pipe accounting and the write marker, with their tests. Test: `ChangeOutputTest.cursorFileIsRefusedForAPipeUnlessTheConsumerSavesIt`.
