package io.rejoindb.records.execution.write;

import io.rejoindb.records.execution.session.MeteredRows;
import io.rejoindb.records.execution.session.SessionContext;
import io.rejoindb.records.index.IndexUpdater;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.RollbackProof;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.overlay.RowOverlay;

/** The executor's view of the keyspace, and the layers under it from the top down. */
record WriterState(
    KeyspaceWriter keyspace, RowOverlay overlay, MeteredRows meter, WriterRows rows) {
  /**
   * Reads the state at the start of a session, and deletes the values that an earlier one staged.
   */
  static WriterState load(SessionContext context, RowReader snapshot) {
    WriterRows rows = new WriterRows();
    MeteredRows meter = new MeteredRows(rows);
    RowOverlay overlay = new RowOverlay(meter);
    rows.setStoredRows(snapshot);
    KeyspaceWriter keyspace =
        new KeyspaceWriter(overlay, context.session().history(), context.options().tokenPolicy());
    keyspace.getRecords().addListener(new IndexUpdater());
    keyspace.getGroupState().raiseEarlierFormat(context.options().configuredSettings());
    keyspace.getEntries().enterTerm(context.session().term());
    // Sessions on both sides of a rollback would have to start at the same nanosecond of uptime.
    keyspace.getEntries().setWriterId(context.writerLoop().getNanos());
    context
        .committed()
        .setRollbackError(RollbackProof.readError(overlay, context.session().history().id()));
    context.committed().setInitialTimeline(keyspace.getEntries().getTimeline());
    keyspace.getChunks().endStaging();
    rows.setStoredRows(null);
    return new WriterState(keyspace, overlay, meter, rows);
  }
}
