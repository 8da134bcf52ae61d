package io.rejoindb.records.keyspace;

import static java.util.Objects.requireNonNull;

import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.config.GroupSettings;
import io.rejoindb.records.row.BigEndian;
import io.rejoindb.records.row.SlotTag;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.TokenErrors;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.ScanOrder;
import io.rejoindb.store.overlay.RowOverlay;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The results that {@code RJ.ONCE} remembers.
 *
 * <pre>
 * single  't' generation(8) 's' token                       -&gt; result...
 * run     't' generation(8) 'r' streamId(16) lastNumber(8)  -&gt; (number(8) result)...
 * </pre>
 *
 * A generation lasts one window, and the latest two are kept, so forgetting costs one range
 * deletion. A sequenced token whose number is above all earlier ones of its stream is known to be
 * new without a lookup, and shares one run row with the others of its stream in the same log entry.
 * The runs of a stream never overlap. Any other token gets a single row.
 *
 * <p>A large reply always has a single row, which {@link #forgetReply} overwrites without a read.
 *
 * <p>Each result names its slot. A token has several results only if it was also used in another
 * group, from which a slot has been imported.
 */
public final class TokenTable {
  private static final byte SEQUENCED_MARKER = 0x01;
  private static final int NUMBER_OFFSET = 1 + 2 * Long.BYTES;
  private static final int SEQUENCED_LENGTH = NUMBER_OFFSET + Long.BYTES;
  private static final int MAX_CACHED_STREAM_COUNT = 16_384;
  private static final int MAX_FORGETTABLE_COUNT = 65_536;
  private static final Reply FORGOTTEN_REPLY = Reply.error("UNKNOWNOUTCOME reply forgotten");
  private static final byte[] NO_RESULTS = {};
  private static final int KIND_OFFSET = 1 + Long.BYTES;
  private static final byte KIND_SINGLE = 's';
  private static final byte KIND_RUN = 'r';

  private final RowOverlay overlay;
  private final KeyspaceMetadata metadata;
  private TokenPolicy policy;

  private final Consumer<Runnable> undoLog;
  private final LinkedHashMap<UUID, TokenStream> streams = new LinkedHashMap<>(16, 0.75f, true);
  private final List<TokenStream> streamsWithPendingRuns = new ArrayList<>();

  /** The latest large replies of this session, by token. */
  private final SequencedMap<RowKey, LargeReply> forgettableReplies = new LinkedHashMap<>();

  /** The most recently used of {@link #streams}. Consecutive requests tend to share it. */
  private @Nullable TokenStream lastStream;

  /** The new results of a fork, by token. Null in any other table. */
  private @Nullable SequencedMap<RowKey, TokenResult> withheldResults;

  private boolean skipsStoredRuns;
  private RetainedGenerations retained = RetainedGenerations.NONE;

  TokenTable(
      RowOverlay overlay,
      KeyspaceMetadata metadata,
      TokenPolicy policy,
      Consumer<Runnable> undoLog) {
    this.undoLog = undoLog;
    this.overlay = overlay;
    this.metadata = metadata;
    this.policy = policy;
  }

  /** Replaces the configured window by the group's, if it has replicated settings. */
  void applySettings(@Nullable GroupSettings settings) {
    if (settings != null) {
      policy = policy.withReplicatedWindow(Duration.ofMillis(settings.tokenWindowMillis()));
    }
  }

  void startSession() {
    retained = RetainedGenerations.read(overlay);
  }

  RetainedGenerations getRetainedGenerations() {
    return retained;
  }

  void setRetainedGenerations(RetainedGenerations retained) {
    this.retained = retained;
  }

  /** A token and one of its results. */
  public record StoredToken(byte[] token, TokenResult result) {}

  /**
   * Returns the results stored for {@code token}, which are none if it is new. Of those with one
   * fingerprint, the newest is first.
   */
  public List<TokenResult> findResults(byte[] token) {
    TokenResult withheld = withheldResults == null ? null : withheldResults.get(new RowKey(token));
    if (withheld != null) {
      return List.of(withheld);
    }
    TokenStream stream = findStream(token);
    if (stream != null && getNumber(token) > stream.highestNumber) {
      return List.of();
    }
    List<TokenResult> results = new ArrayList<>();
    for (long generation : getLiveGenerations()) {
      results.addAll(decodeSingleRow(overlay.getValue(createSingleKey(generation, token))));
    }
    if (stream != null) {
      results.addAll(findInRuns(stream, getNumber(token)));
    }
    // A result without a slot predates all results with one, but may be stored after them, because
    // every move copies it.
    results.sort(Comparator.comparing(result -> result.slot() == SlotTag.ABSENT));
    return results;
  }

  /**
   * Stores a result of another group, for a whole window from now on. It has counted towards that
   * group's limit, and must not stop the writes of this one.
   */
  public void importResult(StoredToken imported) {
    byte[] row = overlay.getValue(createSingleKey(metadata.tokenGeneration, imported.token));
    // The other group may have run the command again after its window. The first result of a row
    // counts.
    if (decodeSingleRow(row).stream()
        .filter(result -> result.fingerprint() == imported.result.fingerprint())
        .filter(result -> result.slot() == imported.result.slot())
        .limit(1)
        .noneMatch(
            result -> Arrays.equals(result.encodedReply(), imported.result.encodedReply()))) {
      long generationBytes = metadata.tokenGenerationBytes;
      storeResult(imported.token, imported.result, row == null ? NO_RESULTS : row);
      metadata.tokenGenerationBytes = generationBytes;
      forgettableReplies.remove(new RowKey(imported.token));
    }
  }

  /** Returns the content of a single row or a run row. */
  static List<StoredToken> decodeRow(RowKey key, byte[] row) {
    byte[] suffix = key.getSuffix(KIND_OFFSET + 1);
    if (key.bytes()[KIND_OFFSET] == KIND_SINGLE) {
      return decodeSingleRow(row).reversed().stream()
          .map(result -> new StoredToken(suffix, result))
          .toList();
    }
    List<StoredToken> tokens = new ArrayList<>();
    for (NumberedResult numbered : decodeRun(row)) {
      ByteBuffer token = ByteBuffer.allocate(SEQUENCED_LENGTH);
      token.put(SEQUENCED_MARKER).put(suffix).putLong(NUMBER_OFFSET, numbered.number);
      tokens.add(new StoredToken(token.array(), numbered.result));
    }
    return tokens;
  }

  /** Throws a {@link CommandException} if the table takes no further token in this window. */
  public void checkCapacity() {
    if (metadata.tokenGenerationBytes >= policy.maxBytesPerWindow()) {
      throw CommandException.ofRefusal(
          "the token table is full (" + policy.maxBytesPerWindow() + " bytes a window)");
    }
  }

  /** Stores the result of a new token. */
  public void addResult(byte[] token, TokenResult result) {
    if (withheldResults != null) {
      withheldResults.put(new RowKey(token), result);
      undoLog.accept(withheldResults::pollLastEntry);
    } else {
      storeResult(token, result, NO_RESULTS);
      if (isForgettable(result)) {
        RowKey key = new RowKey(token);
        forgettableReplies.put(
            key,
            new LargeReply(
                metadata.tokenGeneration,
                result.slot(),
                result.fingerprint(),
                result.getEncodedSize()));
        undoLog.accept(() -> forgettableReplies.remove(key));
      }
    }
  }

  private static boolean isForgettable(TokenResult result) {
    return result.encodedReply().length >= TokenErrors.MIN_FORGETTABLE_REPLY_BYTES;
  }

  /**
   * Replaces the reply of {@code token} by an error. The token stays, so a delayed attempt does not
   * run again. A reply that is small, old or from another leader is kept.
   */
  public void forgetReply(byte[] token, IntPredicate isSlotServed) {
    RowKey key = new RowKey(token);
    LargeReply reply = forgettableReplies.remove(key);
    if (reply == null
        || reply.generation < metadata.tokenGeneration - 1
        || !isSlotServed.test(reply.slot)) {
      return;
    }
    undoLog.accept(() -> forgettableReplies.put(key, reply));
    TokenResult result = TokenResult.of(reply.slot, reply.fingerprint, FORGOTTEN_REPLY);
    overlay.putRow(
        createSingleKey(reply.generation, token),
        result.encode(ByteBuffer.allocate(result.getEncodedSize())).array());
    if (reply.generation == metadata.tokenGeneration) {
      metadata.tokenGenerationBytes -= reply.encodedSize - result.getEncodedSize();
    }
  }

  private void storeResult(byte[] token, TokenResult result, byte[] currentSingleRow) {
    TokenStream stream = findStream(token);
    boolean isNewest = stream != null && getNumber(token) > stream.highestNumber;
    if (stream != null && isNewest) {
      // The work ends the entry, which bounds a run row.
      overlay.countWork(result.getEncodedSize());
      scheduleRun(stream);
      stream.highestNumber = getNumber(token);
    }
    if (stream != null && isNewest && !isForgettable(result)) {
      stream.pendingRun.add(new NumberedResult(stream.highestNumber, result));
      undoLog.accept(stream.pendingRun::removeLast);
      metadata.tokenGenerationBytes += (long) Long.BYTES + result.getEncodedSize();
    } else {
      // A later leader looks for this row only if a run, even an empty one, shows a higher number.
      if (stream != null && stream.runGeneration != metadata.tokenGeneration) {
        scheduleRun(stream);
      }
      ByteBuffer row = ByteBuffer.allocate(currentSingleRow.length + result.getEncodedSize());
      result.encode(row);
      row.put(currentSingleRow);
      overlay.putRow(createSingleKey(metadata.tokenGeneration, token), row.array());
      metadata.tokenGenerationBytes += (long) token.length + result.getEncodedSize();
    }
  }

  public TokenPolicy getPolicy() {
    return policy;
  }

  /**
   * Makes this the table of a fork. Only the writer's own table knows in which row a result
   * belongs.
   */
  void withholdResults() {
    withheldResults = new LinkedHashMap<>();
  }

  /**
   * Makes a dry run take sequenced tokens as new, which the writer nearly always knows without a
   * read.
   */
  void skipStoredRuns() {
    skipsStoredRuns = true;
  }

  boolean hasWithheldResults() {
    return withheldResults != null && !withheldResults.isEmpty();
  }

  /** Adds the results of {@code forkTable}, unless one of their tokens has been used meanwhile. */
  boolean tryAddWithheldResults(TokenTable forkTable) {
    SequencedMap<RowKey, TokenResult> results = requireNonNull(forkTable.withheldResults);
    if (results.keySet().stream().anyMatch(token -> !findResults(token.bytes()).isEmpty())) {
      return false;
    }
    results.forEach((token, result) -> addResult(token.bytes(), result));
    return true;
  }

  private void scheduleRun(TokenStream stream) {
    if (!stream.isRunScheduled) {
      stream.isRunScheduled = true;

      streamsWithPendingRuns.add(stream);
    }
  }

  /** Starts a new generation if the current one has lasted a window. */
  void advanceTime(long elapsedMillis) {
    metadata.tokenGenerationAgeMillis += elapsedMillis;
    if (metadata.tokenGenerationAgeMillis >= policy.window().toMillis()) {
      for (long generation : getLiveGenerations()) {
        if (generation < metadata.tokenGeneration) {
          byte[] prefix = RowFamily.TOKEN.allocateKey(Long.BYTES).putLong(generation).array();
          overlay.deleteUnreachableRows(RowRange.ofPrefix(prefix));
        }
      }
      retained = retained.deleteRow(overlay);
      metadata.tokenGeneration++;
      metadata.tokenGenerationAgeMillis = 0;
      metadata.tokenGenerationBytes = 0;
    }
  }

  /** Adds the pending runs to the log entry, which must be sealed next. */
  void writePendingRows() {
    for (TokenStream stream : streamsWithPendingRuns) {
      int length = 0;
      for (NumberedResult pending : stream.pendingRun) {
        length += Long.BYTES + pending.result.getEncodedSize();
      }
      ByteBuffer run = ByteBuffer.allocate(length);
      for (NumberedResult pending : stream.pendingRun) {
        pending.result.encode(run.putLong(pending.number));
      }
      overlay.putRow(
          createRunKey(metadata.tokenGeneration, stream.id, stream.highestNumber), run.array());
      stream.runGeneration = metadata.tokenGeneration;
      stream.pendingRun.clear();
      stream.isRunScheduled = false;
    }
    streamsWithPendingRuns.clear();

    while (forgettableReplies.size() > MAX_FORGETTABLE_COUNT) {
      forgettableReplies.pollFirstEntry();
    }
    while (streams.size() > MAX_CACHED_STREAM_COUNT) {
      streams.pollFirstEntry();
    }
  }

  private static long getNumber(byte[] token) {
    return BigEndian.getLong(token, NUMBER_OFFSET);
  }

  /** Returns the stream of a sequenced token, or null for any other token. */
  private @Nullable TokenStream findStream(byte[] token) {
    if (token.length != SEQUENCED_LENGTH
        || token[0] != SEQUENCED_MARKER
        || token[NUMBER_OFFSET] < 0) {
      return null;
    }
    long highBits = BigEndian.getLong(token, 1);
    long lowBits = BigEndian.getLong(token, 1 + Long.BYTES);
    if (lastStream == null
        || lastStream.id.getMostSignificantBits() != highBits
        || lastStream.id.getLeastSignificantBits() != lowBits) {
      lastStream = streams.computeIfAbsent(new UUID(highBits, lowBits), this::loadStream);
    }
    return lastStream;
  }

  private TokenStream loadStream(UUID id) {
    for (long generation : skipsStoredRuns ? List.<Long>of() : getLiveGenerations()) {
      try (RowCursor runs = openRuns(generation, id, 0, ScanOrder.DESCENDING)) {
        if (runs.advance()) {
          byte[] key = runs.getKey().bytes();
          return new TokenStream(id, BigEndian.getLong(key, key.length - Long.BYTES), generation);
        }
      }
    }
    return new TokenStream(id, -1, -1);
  }

  private List<TokenResult> findInRuns(TokenStream stream, long number) {
    List<NumberedResult> candidates = new ArrayList<>(stream.pendingRun);
    for (long generation : getLiveGenerations()) {
      try (RowCursor runs = openRuns(generation, stream.id, number, ScanOrder.ASCENDING)) {
        if (runs.advance()) {
          candidates.addAll(decodeRun(runs.getValue()));
        }
      }
    }
    return candidates.stream()
        .filter(candidate -> candidate.number == number)
        .map(NumberedResult::result)
        .toList();
  }

  private static List<NumberedResult> decodeRun(byte[] row) {
    List<NumberedResult> results = new ArrayList<>();
    for (ByteBuffer source = ByteBuffer.wrap(row); source.hasRemaining(); ) {
      results.add(new NumberedResult(source.getLong(), TokenResult.decode(source)));
    }
    return results;
  }

  private static List<TokenResult> decodeSingleRow(byte @Nullable [] row) {
    if (row == null) {
      return List.of();
    }
    List<TokenResult> results = new ArrayList<>();
    for (ByteBuffer source = ByteBuffer.wrap(row); source.hasRemaining(); ) {
      results.add(TokenResult.decode(source));
    }
    return results;
  }

  /** Returns the generations that are kept, newest first. */
  private List<Long> getLiveGenerations() {
    return retained.listLiveGenerations(metadata);
  }

  private RowCursor openRuns(long generation, UUID streamId, long fromNumber, ScanOrder order) {
    RowKey end = createRunKey(generation, streamId, Long.MAX_VALUE).getSuccessor();
    return overlay.openCursor(
        new RowRange(createRunKey(generation, streamId, fromNumber), end), order);
  }

  private static RowKey createSingleKey(long generation, byte[] token) {
    return RowKey.of(allocateKey(generation, KIND_SINGLE, token.length).put(token));
  }

  private static RowKey createRunKey(long generation, UUID streamId, long lastNumber) {
    return RowKey.of(
        allocateKey(generation, KIND_RUN, 3 * Long.BYTES)
            .putLong(streamId.getMostSignificantBits())
            .putLong(streamId.getLeastSignificantBits())
            .putLong(lastNumber));
  }

  private static ByteBuffer allocateKey(long generation, byte kind, int suffixLength) {
    return RowFamily.TOKEN.allocateKey(Long.BYTES + 1 + suffixLength).putLong(generation).put(kind);
  }

  private record LargeReply(long generation, int slot, long fingerprint, int encodedSize) {}

  private record NumberedResult(long number, TokenResult result) {}

  private static final class TokenStream {
    final UUID id;
    final List<NumberedResult> pendingRun = new ArrayList<>();

    /** No token of this stream that is still within its window has a higher number. */
    long highestNumber;

    /** The latest generation that has a run of this stream, or -1. */
    long runGeneration;

    boolean isRunScheduled;

    TokenStream(UUID id, long highestNumber, long runGeneration) {
      this.id = id;
      this.highestNumber = highestNumber;
      this.runGeneration = runGeneration;
    }
  }
}
