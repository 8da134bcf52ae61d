package io.rejoindb.records.moves;

import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.status.RequestResult;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.SlotRows;
import io.rejoindb.store.MetadataRow;
import io.rejoindb.store.RowKey;
import org.jspecify.annotations.Nullable;

/**
 * The row by which {@code remove-group} keeps a group from ever getting slots again. The group's
 * log orders it with every import and adoption, which no file can. Only a task may call these
 * methods.
 */
final class Retirement {
  private static final RowKey KEY = MetadataRow.RETIREMENT.createKey();

  private Retirement() {}

  static RequestResult retireGroup(MoveContext context, KeyspaceWriter keyspace) {
    String refusal = context.findRefusal();
    if (refusal != null) {
      return RequestResult.reject(refusal);
    }
    SlotOwnership own = keyspace.getOwnership();
    if (!own.getOwnedSlots().isEmpty() || !own.moves().isEmpty()) {
      return RequestResult.reject(
          "group %s has received slots, or takes part in a move".formatted(context.group));
    }
    SlotRows.insertRow(keyspace, KEY, new byte[] {1});
    context.isRetired = true;
    return RequestResult.accept("group %s takes no further slots".formatted(context.group));
  }

  /** A restored cluster has a configuration of its own, which may list the group. */
  static void cancelRetirement(KeyspaceWriter keyspace) {
    if (SlotRows.readRow(keyspace, KEY) != null) {
      SlotRows.dropRow(keyspace, KEY, null);
    }
  }

  /** Returns why the group takes no slots, or null if it is not retired. */
  static @Nullable String findRefusal(MoveContext context, KeyspaceWriter keyspace) {
    return SlotRows.readRow(keyspace, KEY) == null
        ? null
        : "group %s was removed; if group-changes still lists it, update that file or run remove-group again"
            .formatted(context.group);
  }
}
