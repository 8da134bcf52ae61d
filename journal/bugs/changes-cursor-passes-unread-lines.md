# The cursor file of `changes` passed lines that nobody had read

- **Found by** an independent test of the clients and the feed.
- **Symptom:** `changes --cursor-file F | consumer` was killed and started again. 280 of 300 changes never arrived, and the second run exited with 0.
- **Cause:** the cursor was saved once the lines were in the pipe's buffer. With an output file, the cursor was synced but the file was not, and the next run appended to a partial line.
- **Fix:** `ChangeOutput` releases a cursor only when the pipe has been read past its lines, or the file is synced, and ends a partial line first.
  No producer can see what a consumer has read but not handled, so `--print-cursor` lets such a consumer save the cursor with its results.
- **Cost:** up to five syncs a second of an output file. With a cursor file, `--until-current` waits for its pipe to drain; after 10 s without a read it exits, and the next run repeats those lines.
- **Test:** `ChangeOutputTest`.
