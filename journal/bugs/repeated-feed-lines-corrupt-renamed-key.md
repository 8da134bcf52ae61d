# After a kill of `changes`, the repeated lines gave a renamed key another key's value

**Found by** an independent test of the gateway and the feed.

**How it showed.** A hash of 2,000 fields was renamed, and its old key written again. After a kill and a restart on the same file, the mirror's renamed hash had the one new field.

**Cause.** The lines since the saved cursor repeated, and a rename's patch builds on the old key's current value.

**Fix.** `OutputJournal` syncs each batch, with its offset and cursor, before it appends it. The next run appends whatever the output lacks, and continues from that cursor. SIGTERM saves the cursor.

Truncating the output to a saved length was rejected: `tail -f` then reads the whole file again. Skipping the known transactions of a repeated read cannot complete a partial one, since the groups interleave differently each time.

An independent test of this fix renamed the output after a kill within its first lines. The new, empty file looked like one that the killed run had not reached, and got those lines again. A batch therefore has the output's inode, which is compared if the file is empty.
An output that was truncated in place, or whose inode was reused, still got its first lines again, so its modification time is compared too.
An empty output is therefore also refused if a power loss kept that time but none of the first lines.

**Cost.** Lines are written twice, with one more sync for each batch. A copy of 300,000 values of 500 bytes took 5.8 to 6.4 s, against 5.4 to 5.5 s with 0.3.0, and about 6% more CPU time. One of 1,000 took 0.7 to 0.8 s with both, and once 1.6 s with the journal. Those are three alternating runs each, on 8 cores of a heavily contended VM.
After SIGKILL, a run refuses an output that was moved or changed.

**Test.** `ChangeOutputTest`, and `CursorFileTest.killBeforeTheCursorIsSavedRepeatsAndLosesNoLine`.
