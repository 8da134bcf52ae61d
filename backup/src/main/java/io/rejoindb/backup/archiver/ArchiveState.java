package io.rejoindb.backup.archiver;

import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.LogIndex;
import java.time.Instant;

/** Whether a group can be restored to the present time, or else why not. */
public sealed interface ArchiveState {
  /** Returns the text that the archiver prints. */
  String describeState();

  /** The states without a value. */
  enum Plain implements ArchiveState {
    STARTING("starting"),
    CURRENT("current"),
    BEHIND("behind"),
    WAITING_FOR_LEADER("waiting for a leader"),
    WAITING_FOR_BACKUP("waiting for a backup"),
    WAITING_FOR_MARKS("waiting for finalize-upgrade"),
    VERIFYING_BACKUP("verifying the backup"),
    REMOVED("removed"),
    NEW_HISTORY("GAP: it has a new history"),
    ROLLED_BACK("GAP: its log was rolled back"),
    CLOCK_SET_BACK("GAP: its clock was set back"),
    CLOCKS_DISAGREE("GAP: its members' clocks disagree");

    private final String text;

    Plain(String text) {
      this.text = text;
    }

    @Override
    public String describeState() {
      return text;
    }
  }

  /** The group has dropped the entries after {@code index} before they were archived. */
  record Compacted(LogIndex index) implements ArchiveState {
    @Override
    public String describeState() {
      return "GAP: its log no longer continues index " + index;
    }
  }

  /** The only backup that the archive continues is dated {@code time}, which is in the future. */
  record FutureBackup(Instant time) implements ArchiveState {
    @Override
    public String describeState() {
      return "waiting for its clock to reach the time of the backup, " + time;
    }
  }

  /** No group or two groups own {@code slots} in the archives. */
  record UnclearSlots(SlotSet slots) implements ArchiveState {
    @Override
    public String describeState() {
      return "GAP: slots %s have no single owner".formatted(slots);
    }
  }
}
