package io.rejoindb.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.RecordListener;
import io.rejoindb.records.keyspace.SlotRows;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.records.type.collection.CollectionReader;
import io.rejoindb.records.type.hash.HashType;
import io.rejoindb.resp.feed.HashField;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RecordListenerTest implements RecordListener {
  private static final String PADDING = " padding " + "p".repeat(3000);

  private final MemoryGroup group = new MemoryGroup(GroupFormat.LATEST);
  private final List<String> changes = new ArrayList<>();

  @BeforeEach
  void addListener() {
    group.keyspace.getRecords().addListener(this);
  }

  @Override
  public void onChange(KeyspaceWriter keyspace, RecordChange change) {
    changes.add(
        change.cause()
            + " "
            + readState(change.oldState(), change.oldRecord())
            + ">"
            + readState(keyspace, change.newRecord()));
  }

  @Override
  public void onFlush(KeyspaceWriter keyspace) {
    changes.add("flush");
  }

  @Test
  void seesTheOldAndTheNewFieldsOfEachCommandOfATransaction() {
    group.call("HSET {t}a state new" + PADDING);
    group.executeRequest(
        List.of(
            "HSET {t}a state paid state packed",
            "RJ.TXN {t} DO 4 HSET {t}a state sent DO 3 RENAME {t}a {t}b"));
    group.executeInFork("HSET {t}b state late");
    group.call("DEL {t}b");
    group.call("HSET {t}c state small");
    group.call("FLUSHALL");

    assertThat(changes)
        .containsExactly(
            "COMMAND >new",
            "COMMAND new>packed",
            "COMMAND packed>sent",
            "COMMAND sent>",
            "COMMAND >sent",
            "COMMAND sent>late",
            "COMMAND late>",
            "COMMAND >small",
            "flush");
  }

  @Test
  void seesExpiriesAndSlotMoves() {
    group.call("HSET a state due" + PADDING);
    group.call("PEXPIRE a 5");
    group.call("HSET b state moved");
    StoredRecord moved = group.keyspace.findRecord(new byte[] {'b'});
    changes.clear();

    group.advanceTime(10);
    group.deleteExpiredKeys();
    SlotRows.dropRow(group.keyspace, moved.rowKey(), moved.row());
    SlotRows.insertRow(group.keyspace, moved.rowKey(), moved.row());

    assertThat(changes).containsExactly("EXPIRY due>", "SLOT_MOVE moved>", "SLOT_MOVE >moved");
  }

  /** Reads the field both by a lookup and by a scan. */
  private static String readState(KeyspaceReader keyspace, @Nullable StoredRecord record) {
    if (record == null) {
      return "";
    }
    CollectionReader hash = HashType.INSTANCE.createReader(keyspace, record);
    byte[] state = hash.getValue("state".getBytes(UTF_8));
    assertThat(hash.readAllElements()).extracting(HashField::value).contains(state);
    return new String(state, UTF_8);
  }
}
