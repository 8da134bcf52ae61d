package io.rejoindb.records.type.string;

import static io.rejoindb.records.row.ChunkedValue.CHUNK_BYTES;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.ClusterDimensions;
import io.rejoindb.config.GroupSettings;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.TokenPolicy;
import io.rejoindb.records.row.CollectionHeader;
import io.rejoindb.records.row.Encoding;
import io.rejoindb.records.row.Layout;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.records.type.collection.CollectionEditor;
import io.rejoindb.records.type.hash.HashType;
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
    keyspace.getGroupState().updateGroupState(new GroupState(GroupFormat.LATEST, settings));
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void stringIsReadWholeAndSplitByItsNextWrite() {
    keyspace
        .getRecords()
        .putRecordRow(
            RowKeys.forRecord(KEY),
            null,
            StringType.INLINE_ENCODING,
            StoredRecord.NO_EXPIRY,
            value);
    assertThat(StringReads.readValue(keyspace, findRecord())).isEqualTo(value);

    value[5]++;
    StringWrites.writeRange(keyspace, KEY, findRecord(), 5, new byte[] {value[5]});
    assertThat(findRecord().isChunked()).isTrue();
    assertThat(StringReads.readValue(keyspace, findRecord())).isEqualTo(value);
  }

  @Test
  void hashAtItsChunkLimitKeepsAFurtherValueInTheFieldRow() {
    int chunkCount = CollectionEditor.MAX_CHUNK_COUNT - 1;
    byte[] body =
        new CollectionHeader(keyspace.getRecords().allocateValueId(), 1, chunkCount, 0, 0).encode();
    keyspace
        .getRecords()
        .putRecordRow(
            RowKeys.forRecord(KEY),
            null,
            new Encoding(Encoding.HASH_TYPE_ID, Layout.HASHED_ELEMENTS).getCode(),
            StoredRecord.NO_EXPIRY,
            body);

    CollectionEditor hash = HashType.INSTANCE.openEditor(keyspace, KEY);
    hash.putElement(FIELD, value);
    hash.save();

    assertThat(findRecord().getCollectionHeader().chunkCount()).isEqualTo(chunkCount);
    assertThat(HashType.INSTANCE.openReader(keyspace, KEY).getValue(FIELD)).isEqualTo(value);
  }

  private StoredRecord findRecord() {
    return requireNonNull(keyspace.findRecord(KEY));
  }
}
