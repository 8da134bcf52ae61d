package io.rejoindb.records.command;

import io.rejoindb.records.command.Command.KeyPositions;
import io.rejoindb.records.keyspace.CommandException;
import io.rejoindb.records.keyspace.HashField;
import io.rejoindb.records.keyspace.HashReader;
import io.rejoindb.records.keyspace.HashReplies;
import io.rejoindb.records.keyspace.HashReplies.Content;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.reply.ReplySizes;
import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** The commands that list the fields of a hash. */
final class HashScanCommands {
  private static final String HRANDFIELD = "hrandfield";
  private static final long MAX_RANDOM_COUNT = 1 << 20;

  /** A hash that has more fields than this, and than are asked for, is sampled by a seek. */
  private static final long SAMPLE_SIZE = 1024;

  private HashScanCommands() {}

  static List<Command> createCommands() {
    KeyPositions key = KeyPositions.FIRST;
    return new CommandGroup("hash")
        .addRead("hgetall", 2, key, createListHandler(Content.NAMES_AND_VALUES))
        .addRead("hkeys", 2, key, createListHandler(Content.NAMES))
        .addRead("hvals", 2, key, createListHandler(Content.VALUES))
        .addRead("hscan", -3, key, HashScanCommands::executeHscan)
        .addRead(HRANDFIELD, -2, key, HashScanCommands::executeHrandfield)
        .getCommands();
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
      List<HashField> fields = pickFields(keyspace, arguments.getKey(), 1);
      return fields.isEmpty() ? Reply.NULL : Reply.bulk(fields.getFirst().name());
    }
    long count = arguments.getLong(2);
    boolean withValues = arguments.getCount() == 4 && arguments.getKeyword(3).equals("WITHVALUES");
    if (arguments.getCount() > 3 && !withValues) {
      throw Arguments.createSyntaxError();
    }
    if (count < -MAX_RANDOM_COUNT || (withValues && count > Long.MAX_VALUE / 2)) {
      throw new CommandException("ERR value is out of range");
    }
    // Repetitions share their objects: copying millions of them makes a long garbage collection.
    IdentityHashMap<HashField, List<Reply>> repliesByField = new IdentityHashMap<>();
    List<Reply> elements = new ArrayList<>();
    for (HashField field : pickFields(keyspace, arguments.getKey(), count)) {
      elements.addAll(
          repliesByField.computeIfAbsent(
              field,
              _ ->
                  withValues
                      ? List.of(Reply.bulk(field.name()), Reply.bulk(field.value()))
                      : List.of(Reply.bulk(field.name()))));
    }
    return withValues ? new Reply.Pairs(elements) : Reply.array(elements);
  }

  /** Picks {@code count} distinct fields, or minus {@code count} fields with repetition. */
  private static List<HashField> pickFields(KeyspaceReader keyspace, byte[] key, long count) {
    List<HashField> sample =
        readSample(keyspace.openHash(key), Math.max(Math.abs(count), SAMPLE_SIZE));
    ThreadLocalRandom random = ThreadLocalRandom.current();
    if (count >= 0 || sample.isEmpty()) {
      Collections.shuffle(sample, random);
      return sample.subList(0, Math.clamp(count, 0, sample.size()));
    }
    keyspace.countWork(-count * ReplySizes.ELEMENT_OVERHEAD_BYTES);
    List<HashField> fields = new ArrayList<>();
    while (fields.size() < -count) {
      HashField field = sample.get(random.nextInt(sample.size()));
      keyspace.countReadBytes((long) field.name().length + field.value().length);
      fields.add(field);
    }
    return fields;
  }

  /** Returns at least {@code size} fields, or all. Large hashes are in the order of a checksum. */
  private static List<HashField> readSample(HashReader hash, long size) {
    if (hash.getFieldCount() <= 2 * Math.min(size, Integer.MAX_VALUE)) {
      return new ArrayList<>(hash.readAllFields());
    }
    long start = ThreadLocalRandom.current().nextLong(1L << Integer.SIZE);
    List<HashField> sample = new ArrayList<>(hash.readPage(start, size, Long.MAX_VALUE).fields());
    if (sample.size() < size) {
      sample.addAll(hash.readPage(0, size - sample.size(), Long.MAX_VALUE).fields());
    }
    return sample;
  }
}
