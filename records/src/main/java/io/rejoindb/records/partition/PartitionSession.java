package io.rejoindb.records.partition;

import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.records.execution.write.WriterHandle;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.lookup.BuildState;
import io.rejoindb.records.lookup.LookupListener;
import io.rejoindb.records.lookup.LookupRows;
import io.rejoindb.resp.search.IndexCatalog;
import io.rejoindb.resp.search.IndexDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A leader's part in the partitioned indexes during one session. Confined to the writer's loop. */
public final class PartitionSession {
  private final WriterHandle writer;
  private final PartitionPort port;
  private final RowSender sender;
  private final PermitTable permits;
  private final OperationRunner operations;
  private final List<LookupBuilder> builders = new ArrayList<>();
  private IndexCatalog catalog = IndexCatalog.EMPTY;

  /** Must precede the session's first entry. */
  public PartitionSession(WriterHandle writer, PartitionPort port) {
    this.writer = writer;
    this.port = port;
    sender = new RowSender(writer, port);
    permits = new PermitTable(writer, sender);
    operations = new OperationRunner(writer, sender, permits);
    writer.setRowPermits(permits);
    new RowSweeper(writer, sender).start();
    writer.getKeyspace().getRecords().addListener(new LookupListener());
    writer
        .getKeyspace()
        .addIndexObserver(() -> writer.execute(this::restartBuildsIfCatalogChanged));
    restartBuilds();
  }

  public void handleRequest(PartitionRequest request, Consumer<PartitionReply> callback) {
    switch (request) {
      case PartitionRequest.Execute(var list) -> operations.executeOperations(list, callback);
      case PartitionRequest.Survey survey ->
          writer
              .openQueue()
              .addTask(keyspace -> {
                PartitionReply reply = answerSurvey(keyspace, survey);
                writer.addCommitAction(_ -> callback.accept(reply));
              });
    }
  }

  private static PartitionReply answerSurvey(
      KeyspaceWriter keyspace, PartitionRequest.Survey survey) {
    if (keyspace.getOwnership().needsConfirmation()
        || !keyspace.getFormat().isAtLeast(GroupFormat.V6)) {
      return new PartitionReply.Unavailable();
    }
    keyspace.mergeIndexCatalog(survey.catalog());
    return new PartitionReply.Built(
        BuildState.readState(keyspace.getRows(), survey.indexId()).builtSlots());
  }

  /**
   * Refuses lookups from the open entry on, until all groups have built their slots again. A group
   * that has lost writes may lack rows, or have earlier records whose rows have been removed.
   */
  public void discardBuilds() {
    BuildState.deleteAllStates(writer.getKeyspace());
    permits.revokeAllPermits();
    restartBuilds();
  }

  private void restartBuildsIfCatalogChanged() {
    if (!writer.getKeyspace().getIndexCatalog().equals(catalog)) {
      restartBuilds();
    }
  }

  private void restartBuilds() {
    stopBuilders();
    catalog = writer.getKeyspace().getIndexCatalog();
    if (!LookupRows.listIndexes(writer.getKeyspace()).isEmpty()) {
      writer.openQueue().addTask(this::startBuilders);
    }
  }

  private void startBuilders(KeyspaceWriter keyspace) {
    stopBuilders();
    for (IndexDefinition index : LookupRows.listIndexes(keyspace)) {
      if (!BuildState.readState(keyspace.getRows(), index.getId()).isComplete()) {
        LookupBuilder builder = new LookupBuilder(writer, port, sender, index);
        builders.add(builder);
        writer.addCommitAction(builder::start);
      }
    }
  }

  private void stopBuilders() {
    builders.forEach(LookupBuilder::stop);
    builders.clear();
  }
}
