package io.rejoindb.records.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.row.IndexKeys;
import io.rejoindb.records.row.IndexKeys.UnindexedReason;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.records.type.collection.CollectionReader;
import io.rejoindb.records.type.hash.HashType;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.StagingKeys;
import io.rejoindb.resp.search.IndexDefinition;
import io.rejoindb.resp.search.IndexField;
import io.rejoindb.resp.search.SearchException;
import io.rejoindb.resp.search.SearchHit;
import io.rejoindb.resp.search.SearchPage;
import io.rejoindb.resp.search.SearchQuery;
import io.rejoindb.resp.search.SearchRequest;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.ScanOrder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates one query on one state of a group. Limits are reported by a {@link SearchException}.
 */
public final class IndexSearch {
  /** Keeps a query to a few seconds of one worker. */
  private static final long MAX_ROW_COUNT = 2_000_000;

  /** The rows that the choice of a scan may pass, besides. Most are not decoded. */
  private static final long MAX_SELECTION_ROW_COUNT = 2 * MAX_ROW_COUNT;

  /** Reading an unindexed record takes about as long as scanning this many rows. */
  private static final int ROWS_PER_RECORD = 8;

  private final KeyspaceReader keyspace;
  private final IndexDefinition definition;
  private final IndexKeys index;
  private final SearchRequest request;
  private final SearchQuery query;
  private final SearchPage page;
  private long maxRowCount = MAX_ROW_COUNT;
  private long maxMatchCount = Long.MAX_VALUE;
  private long rowCount;

  public IndexSearch(KeyspaceReader keyspace, IndexDefinition definition, SearchRequest request) {
    this.keyspace = keyspace;
    this.definition = definition;
    this.request = request;
    index = new IndexKeys(definition.getId());
    query = SearchQuery.parse(request, definition);
    page = new SearchPage(request);
  }

  /** Adds the matches in {@code slots}, which the group must own. The index must be complete. */
  public void searchSlots(BitSet slots) {
    IndexScan scan = selectScan(slots);
    try (RowCursor rows = scan.openCursor(keyspace.getRows(), index)) {
      for (long matchCount = 0; !canStop(scan, matchCount) && rows.advance(); ) {
        countRows(1);
        SearchHit hit = readHit(scan, rows, slots);
        if (hit != null) {
          matchCount++;
          addHit(hit);
        }
      }
    }
    for (UnindexedReason reason : UnindexedReason.values()) {
      try (RowCursor rows =
          keyspace.getRows().openCursor(index.getUnindexedRange(reason), ScanOrder.ASCENDING)) {
        while (rows.advance()) {
          byte[] key = IndexKeys.getUnindexedKey(rows.getKey());
          if (slots.get(HashSlots.computeSlot(key))) {
            countRows(ROWS_PER_RECORD);
            searchKey(key);
          }
        }
      }
    }
  }

  /**
   * Returns the number of records in {@code slots}, or -1 if the index has over {@code maxCount}.
   */
  static long countRecords(
      KeyspaceReader keyspace, IndexDefinition definition, BitSet slots, int maxCount) {
    SearchRequest request =
        new SearchRequest(
            definition.getName(), new byte[] {'*'}, Map.of(), null, false, 0, 0, List.of(), true);
    IndexSearch search = new IndexSearch(keyspace, definition, request);
    search.maxMatchCount = maxCount;
    search.maxRowCount += (long) maxCount * IndexedValues.MAX_VALUE_COUNT;
    try {
      search.searchSlots(slots);
      return search.page.getMatchCount();
    } catch (SearchException _) {
      return -1;
    }
  }

  /** Adds the record of {@code key} if it matches, without the index. Each key is passed once. */
  public void searchKey(byte[] key) {
    StoredRecord record = keyspace.findRecord(key);
    if (!RecordIndexRows.isIndexed(definition, record) || StagingKeys.isStagingKey(key)) {
      return;
    }
    CollectionReader hash = HashType.INSTANCE.createReader(keyspace, record);
    List<List<byte[]>> values =
        query.selectValues(
            definition,
            fieldIndex -> hash.readTemporaryValue(definition.getIdentifier(fieldIndex)));
    if (query.matches(values)) {
      addHit(new SearchHit(key, query.findSortValue(values), List.of()));
    }
  }

  /** Returns the result of {@link SearchPage#encode}, with the requested fields of the hits. */
  public Reply createPage() {
    List<SearchHit> hits = new ArrayList<>();
    long sizeBytes = 0;
    for (SearchHit found : page.listHits()) {
      SearchHit hit = new SearchHit(found.key(), found.sortValue(), readFields(found.key()));
      sizeBytes += hit.computeSizeBytes();
      if (sizeBytes > SearchPage.MAX_SIZE_BYTES) {
        throw SearchPage.createSizeError();
      }
      hits.add(hit);
    }
    return SearchPage.encode(page.getMatchCount(), hits);
  }

  /**
   * Returns the scan that ends first when all advance in turns. That needs no statistics, and costs
   * the rows of the cheapest scan for each candidate. If none ends in time, it returns the first.
   */
  private IndexScan selectScan(BitSet slots) {
    List<IndexScan> scans = IndexScan.listCandidates(definition, request, query);
    if (scans.size() == 1) {
      return scans.getFirst();
    }
    List<RowCursor> cursors =
        scans.stream().map(scan -> scan.openCursor(keyspace.getRows(), index)).toList();
    long[] matchCounts = new long[scans.size()];
    try {
      for (int turnCount = 0; turnCount < MAX_SELECTION_ROW_COUNT; turnCount++) {
        int turn = turnCount % scans.size();
        IndexScan scan = scans.get(turn);
        if (canStop(scan, matchCounts[turn]) || !cursors.get(turn).advance()) {
          return scan;
        }
        if (canStop(scan, Long.MAX_VALUE) && readHit(scan, cursors.get(turn), slots) != null) {
          matchCounts[turn]++;
        }
      }
      return scans.getFirst();
    } finally {
      cursors.forEach(RowCursor::close);
    }
  }

  private boolean canStop(IndexScan scan, long matchCount) {
    return scan.isOrdered() && !request.isCounted() && matchCount >= request.getHitCount();
  }

  private @Nullable SearchHit readHit(IndexScan scan, RowCursor rows, BitSet slots) {
    IndexedValues indexed = IndexedValues.decode(rows.getValue());
    if (!query.matches(indexed.values())) {
      return null;
    }
    RowKey rowKey = rows.getKey();
    byte[] key = rowKey.getSuffix(rowKey.bytes().length - indexed.keyLength());
    return scan.isRepresentative(rowKey, indexed)
            && slots.get(HashSlots.computeSlot(key))
            && !StagingKeys.isStagingKey(key)
            && !keyspace.isExpired(indexed.expiryTime())
        ? new SearchHit(key, query.findSortValue(indexed.values()), List.of())
        : null;
  }

  private void addHit(SearchHit hit) {
    long previousBytes = page.getSizeBytes();
    page.addHit(hit);
    if (page.getMatchCount() > maxMatchCount) {
      throw new SearchException("the index has more than %d records", maxMatchCount);
    }
    if (page.getSizeBytes() > previousBytes) {
      keyspace.reserveMemory(page.getSizeBytes());
    }
  }

  private void countRows(int count) {
    rowCount += count;
    if (rowCount > maxRowCount) {
      throw new SearchException(
          "the query examines more than %d index rows of one group; narrow it, or use SORTBY with"
              + " WITHOUTCOUNT",
          maxRowCount);
    }
  }

  private List<byte[]> readFields(byte[] key) {
    List<byte[]> words = new ArrayList<>();
    if (!request.hasContent()) {
      return words;
    }
    StoredRecord record = keyspace.findRecord(key);
    if (record == null || !RecordIndexRows.isIndexed(definition, record)) {
      throw new SearchException(
          "index '%s' has a row without a record; drop it and create it again",
          definition.getName());
    }
    CollectionReader hash = HashType.INSTANCE.createReader(keyspace, record);
    List<SearchRequest.ReturnedField> returnedFields = request.returnedFields();
    if (returnedFields == null) {
      keyspace.countReadBytes(record.row().length);
      hash.readAllElements()
          .forEach(field -> Collections.addAll(words, field.name(), field.value()));
      return words;
    }
    for (SearchRequest.ReturnedField field : returnedFields) {
      byte[] value = hash.getValue(resolveIdentifier(field.name()).getBytes(UTF_8));
      if (value != null) {
        keyspace.countReadBytes(field.alias().length() + (record.isPacked() ? value.length : 0L));
        Collections.addAll(words, field.alias().getBytes(UTF_8), value);
      }
    }
    return words;
  }

  private String resolveIdentifier(String name) {
    for (IndexField field : definition.getFields()) {
      if (field.attribute().equals(name)) {
        return field.identifier();
      }
    }
    return name;
  }
}
