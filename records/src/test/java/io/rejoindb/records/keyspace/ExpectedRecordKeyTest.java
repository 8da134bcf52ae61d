package io.rejoindb.records.keyspace;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.records.row.Encoding;
import io.rejoindb.records.row.Layout;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExpectedRecordKeyTest {
  private static final RowKey EXPECTED_KEY = RowKeys.forRecord("order:1".getBytes(US_ASCII));

  @Test
  void lookupReusesTheExpectedKey() {
    assertThat(lookUpRowKey("order:1")).isSameAs(EXPECTED_KEY);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "order:", "order:2", "order:10"})
  void lookupOfAnotherKeyIgnoresTheExpectedKey(String key) {
    assertThat(lookUpRowKey(key)).isEqualTo(RowKeys.forRecord(key.getBytes(US_ASCII)));
  }

  private static RowKey lookUpRowKey(String key) {
    RowReader rows =
        new RowReader() {
          @Override
          public byte[] getValue(RowKey rowKey) {
            byte[] row = StoredRecord.allocateRow(new byte[0]);
            byte encoding = new Encoding(Encoding.STRING_TYPE_ID, Layout.BYTES).getCode();
            StoredRecord.writeHeader(row, encoding, 1, StoredRecord.NO_EXPIRY);
            return row;
          }

          @Override
          public RowCursor openCursor(RowRange range, ScanOrder order) {
            throw new AssertionError("a lookup opened a cursor on " + range);
          }
        };
    KeyspaceReader keyspace = new KeyspaceReader(rows, new ReadTime(() -> null));
    keyspace.setExpectedRecordKey(EXPECTED_KEY);
    return keyspace.findRecord(key.getBytes(US_ASCII)).rowKey();
  }
}
