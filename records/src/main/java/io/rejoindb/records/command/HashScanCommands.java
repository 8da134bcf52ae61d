package io.rejoindb.records.command;

import static java.util.Objects.requireNonNull;

import io.rejoindb.commands.reply.ReplySizes;
import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.keyspace.HashReader;
import io.rejoindb.records.keyspace.HashReplies;
import io.rejoindb.records.keyspace.HashReplies.Content;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.feed.HashField;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** The commands that list the fields of a hash. */
final class HashScanCommands {

  private static final long MAX_RANDOM_COUNT = 1 << 20;
  private static final byte[] NO_VALUE = {};

  /**
   * A large hash is sampled by this many consecutive fields, which evens out the gaps between them.
   */
  private static final long SAMPLE_SIZE = 32;

  private HashScanCommands() {}

  static void addHandlers(CommandHandlers handlers) {
    handlers
        .addRead("hgetall", createListHandler(Content.NAMES_AND_VALUES))
        .addRead("hkeys", createListHandler(Content.NAMES))
        .addRead("hvals", createListHandler(Content.VALUES))
        .addRead("hscan", HashScanCommands::executeHscan)
        .addRead("hrandfield", HashScanCommands::executeHrandfield);
  }

  private static Command.Handler<KeyspaceReader> createListHandler(Content content) {
    return (keyspace, arguments) ->
        HashReplies.listFields(keyspace, keyspace.findHash(arguments.getKey()), content);
  }

  private static Reply executeHscan(KeyspaceReader keyspace, Arguments arguments) {
    ScanOptions.parseCursor(arguments, 2);
    HashReader hash = keyspace.openHash(arguments.getKey());
    if (hash.getFieldCount() == 0) {
      return Replies.ofScanPage(0, List.of());
    }
    ScanOptions options = ScanOptions.parse(arguments, true);
    HashReader.Page page =
        hash.readPage(options.cursor(), options.count(), ScanOptions.MAX_PAGE_BYTES);
    List<Reply> elements = new ArrayList<>();
    for (HashField field : page.fields()) {
      if (options.pattern().matches(keyspace, field.name())) {
        elements.add(Reply.bulk(field.name()));
        if (options.hasValues()) {
          elements.add(Reply.bulk(field.value()));
        }
      }
    }
    return Replies.ofScanPage(page.nextCursor(), elements);
  }

  private static Reply executeHrandfield(KeyspaceReader keyspace, Arguments arguments) {
    if (arguments.getCount() == 2) {
      List<Reply> names = pickFields(keyspace, arguments.getKey(), 1, false);
      return names.isEmpty() ? Reply.NULL : names.getFirst();
    }
    long count = arguments.getLong(2);
    boolean withValues = arguments.getCount() == 4 && arguments.getKeyword(3).equals("WITHVALUES");
    if (arguments.getCount() > 3 && !withValues) {
      throw Arguments.createSyntaxError();
    }
    if (count < -MAX_RANDOM_COUNT || (withValues && count > Long.MAX_VALUE / 2)) {
      throw new CommandException("ERR value is out of range");
    }
    List<Reply> elements = pickFields(keyspace, arguments.getKey(), count, withValues);
    return withValues ? new Reply.Pairs(elements) : Reply.array(elements);
  }

  /** Picks {@code count} distinct fields, or minus {@code count} fields with repetition. */
  private static List<Reply> pickFields(
      KeyspaceReader keyspace, byte[] key, long count, boolean withValues) {
    HashReader hash = keyspace.openHash(key);
    List<HashField> sample = readSample(hash, Math.max(Math.abs(count), SAMPLE_SIZE));
    ThreadLocalRandom random = ThreadLocalRandom.current();
    Collections.shuffle(sample, random);
    if (count >= 0 || sample.isEmpty()) {
      int[] indexes = IntStream.range(0, Math.clamp(count, 0, sample.size())).toArray();
      return List.copyOf(
          viewFields(loadFields(hash, sample, indexes, withValues), indexes, withValues));
    }
    keyspace.countWork(-count * ReplySizes.ELEMENT_OVERHEAD_BYTES);
    int[] indexes = drawSampleIndexes((int) -count, hash.getFieldCount());
    List<HashField> fields = loadFields(hash, sample, indexes, withValues);
    for (int index : indexes) {
      HashField field = fields.get(index);
      keyspace.countReadBytes((long) field.name().length + field.value().length);
    }
    return viewFields(fields, indexes, withValues);
  }

  /**
   * Returns the fields of {@code sample} up to the highest of {@code indexes}. Their values are
   * empty unless {@code withValues}.
   */
  private static List<HashField> loadFields(
      HashReader hash, List<HashField> sample, int[] indexes, boolean withValues) {
    return sample.stream()
        .limit(IntStream.of(indexes).max().orElse(-1) + 1L)
        .map(field ->
            new HashField(
                field.name(), withValues ? requireNonNull(hash.getValue(field.name())) : NO_VALUE))
        .toList();
  }

  /** Draws among all fields, and maps each that is new to the next of a shuffled sample. */
  private static int[] drawSampleIndexes(int drawCount, long fieldCount) {
    int[] indexes = new int[drawCount];
    int distinctCount = 0;
    for (int draw = 0; draw < drawCount; draw++) {
      long index = ThreadLocalRandom.current().nextLong(fieldCount);
      indexes[draw] = index < distinctCount ? (int) index : distinctCount++;
    }
    return indexes;
  }

  /** Creates each element on demand: millions of live objects make a long garbage collection. */
  private static List<Reply> viewFields(List<HashField> sample, int[] indexes, boolean withValues) {
    int elementsPerField = withValues ? 2 : 1;
    return new AbstractList<>() {
      @Override
      public Reply get(int index) {
        HashField field = sample.get(indexes[index / elementsPerField]);
        return Reply.bulk(index % elementsPerField == 0 ? field.name() : field.value());
      }

      @Override
      public int size() {
        return indexes.length * elementsPerField;
      }
    };
  }

  /** Returns at least {@code size} names, or all. Large hashes are in the order of a checksum. */
  private static List<HashField> readSample(HashReader hash, long size) {
    if (hash.getFieldCount() <= 2 * Math.min(size, Integer.MAX_VALUE)) {
      return new ArrayList<>(hash.readNames(0, Long.MAX_VALUE).fields());
    }
    long start = ThreadLocalRandom.current().nextLong(1L << Integer.SIZE);
    List<HashField> sample = new ArrayList<>(hash.readNames(start, size).fields());
    if (sample.size() < size) {
      sample.addAll(hash.readNames(0, size - sample.size()).fields());
    }
    return sample;
  }
}
