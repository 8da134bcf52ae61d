package io.rejoindb.records.keyspace;

import static io.rejoindb.records.row.ChunkedValue.CHUNK_BYTES;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.ClusterDimensions;
import io.rejoindb.config.GroupSettings;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.store.overlay.RowOverlay;
import io.rejoindb.store.rocks.RocksStateStore;
import io.rejoindb.store.rocks.RocksStoreFactory;
import io.rejoindb.store.state.GroupState;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Large values that are whole in one row, as in every store of format version 1. */
class UnchunkedValueTest {
  private static final byte[] KEY = {'k'};
  private static final byte[] FIELD = {'f'};

  private final byte[] value = new byte[2 * CHUNK_BYTES];
  private RocksStateStore store;
  private KeyspaceWriter keyspace;

  @BeforeEach
  void openKeyspace() throws IOException {
    new Random(1).nextBytes(value);
    store = (RocksStateStore) RocksStoreFactory.createOffline().openInMemory();
    History history = History.createInitial(new HistoryId(UUID.randomUUID()));
    keyspace =
        new KeyspaceWriter(new RowOverlay(store.getLatestRows()), history, TokenPolicy.DEFAULT);
    GroupSettings settings = new GroupSettings(new ClusterDimensions(1, 3, 0), List.of(), 1);
    keyspace.updateGroupState(new GroupState(GroupFormat.LATEST, settings));
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void stringIsReadWholeAndSplitByItsNextWrite() {
    keyspace.putRecordRow(
        RowKeys.forRecord(KEY), null, StoredRecord.STRING, StoredRecord.NO_EXPIRY, value);
    assertThat(findRecord().copyString()).isEqualTo(value);

    value[5]++;
    StringWrites.writeRange(keyspace, KEY, findRecord(), 5, new byte[] {value[5]});
    assertThat(findRecord().isChunked()).isTrue();
    assertThat(findRecord().copyString()).isEqualTo(value);
  }

  @Test
  void hashAtItsChunkLimitKeepsAFurtherValueInTheFieldRow() {
    int chunkCount = HashEditor.MAX_CHUNK_COUNT - 1;
    byte[] body = StoredRecord.encodeLargeHashBody(keyspace.allocateVersion(), 1, chunkCount);
    keyspace.putRecordRow(
        RowKeys.forRecord(KEY), null, StoredRecord.LARGE_HASH, StoredRecord.NO_EXPIRY, body);

    HashEditor hash = keyspace.editHash(KEY);
    hash.putField(FIELD, value);
    hash.save();

    assertThat(findRecord().getLargeHashChunkCount()).isEqualTo(chunkCount);
    assertThat(keyspace.openHash(KEY).getValue(FIELD)).isEqualTo(value);
  }

  private StoredRecord findRecord() {
    return requireNonNull(keyspace.findRecord(KEY));
  }
}
