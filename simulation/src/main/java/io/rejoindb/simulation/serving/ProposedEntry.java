package io.rejoindb.simulation.serving;

import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.records.request.ExecutionListener;
import io.rejoindb.resp.Reply;
import java.util.List;

/**
 * What a write executor has put into one entry.
 *
 * @param previousWriteId the executor's entry from whose state this one was computed
 * @param clockMillis the logged clock
 * @param writes in the order of execution
 * @param finalOwnership that at the end of the entry
 */
public record ProposedEntry(
    HistoryId historyId,
    long writeId,
    long previousWriteId,
    long clockMillis,
    SlotOwnership initialOwnership,
    List<Write> writes,
    SlotOwnership finalOwnership) {
  /** See {@link ExecutionListener#onWriteExecuted}. */
  public record Write(
      List<String> firstCommand, Reply reply, boolean isSnapshotRead, SlotOwnership ownership) {}
}
