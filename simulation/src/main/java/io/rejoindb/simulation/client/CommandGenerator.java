package io.rejoindb.simulation.client;

import io.rejoindb.simulation.host.ProcessClocks;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.simulation.model.ScriptModel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Draws single commands on a few keys. Each seed leaves some commands out, and repeats others. */
final class CommandGenerator {

  /** By their first letter, the keys mostly hold hashes, a number and strings. */
  static final List<String> KEY_NAMES = List.of("h0", "h1", "n0", "s0", "s1");

  private static final int MAX_CHUNKED_VALUE_COUNT = 25;
  private static final double COLLECTION_SHARE = 0.7;

  /**
   * The model cannot know when a time to live ends, so those that end within a run are absolute.
   */
  private static final String LONG_TIME_TO_LIVE = "3600000";

  /** In a template, each word in lower case stands for a random argument. */
  private static final List<List<String>> READ_TEMPLATES =
      parseTemplates(
          """
          GET string, GET number, MGET string key string, STRLEN string, GETRANGE string range, \
          HGET hash field, HMGET hash field field, HGETALL hash, HLEN hash, EXISTS key key, \
          PEXPIRETIME key, RJ.GET key, RJ.VERSION key, RJ.RANGE partition, \
          RJ.RANGE partition AFTER key LIMIT 2, RJ.RANGE partition LIMIT 3 REVERSE\
          """);

  private static final List<List<String>> WRITE_TEMPLATES =
      parseTemplates(
          """
          SET string value, SET string value NX, SET string value XX KEEPTTL, SET string value GET, \
          SET string value PXAT time, SET string value PX ttl, SET number increment, \
          MSET string value string value, GETDEL string, APPEND string value, \
          SETRANGE string offset value, INCRBY number increment, HSET hash field value, \
          HSET hash field value field value, HINCRBY hash count increment, HDEL hash field field, \
          DEL key, DEL key key, RENAME pair, COPY pair, COPY pair REPLACE, PEXPIREAT key time, \
          PERSIST key\
          """);

  private static final List<List<String>> CONDITION_TEMPLATES =
      parseTemplates(
          """
          IF key EXISTS, IF key MISSING, IF version, IF version, IF hash FIELD field NE increment, \
          IF string VALUE NE increment\
          """);

  private final SeededRandom random;
  private final EventLoop loop;
  private final @Nullable CollectionCommands collections;
  private final boolean hasScripts;
  private final int maxValueBytes;
  private final List<List<String>> readTemplates;
  private final List<List<String>> writeTemplates;
  private final Map<String, Long> knownVersions = new HashMap<>();
  private int remainingChunkedValueCount = MAX_CHUNKED_VALUE_COUNT;
  private long lastUniqueNumber;

  CommandGenerator(SeededRandom random, EventLoop loop, WorkloadPlan plan) {
    collections = plan.hasCollections() ? new CollectionCommands(random) : null;
    this.random = random;
    this.loop = loop;
    hasScripts = plan.hasScripts();
    maxValueBytes = plan.valueSize().getMaxBytes();
    readTemplates = drawMix(random, READ_TEMPLATES);
    writeTemplates = drawMix(random, WRITE_TEMPLATES);
  }

  List<String> drawRead(String partition) {
    return collections != null && random.drawChance(COLLECTION_SHARE)
        ? collections.drawCommand(partition, false)
        : expandTemplate(random.drawElement(readTemplates), partition);
  }

  List<String> drawWrite(String partition) {
    return hasScripts && random.nextBoolean() ? drawScript(partition) : drawPlainWrite(partition);
  }

  /** A long loop moves the script from the write executor's loop to a fork. */
  private List<String> drawScript(String partition) {
    return ScriptModel.createCommand(
        partition,
        random.drawChance(0.8)
            ? ScriptModel.Ending.RESULT
            : random.drawElement(List.of(ScriptModel.Ending.values())),
        random.drawChance(0.02) ? 100_000 : random.nextInt(200),
        Stream.generate(() -> drawPlainWrite(partition)).limit(random.nextInt(1, 4)).toList());
  }

  private List<String> drawPlainWrite(String partition) {
    return collections != null && random.drawChance(COLLECTION_SHARE)
        ? collections.drawCommand(partition, true)
        : expandTemplate(random.drawElement(writeTemplates), partition);
  }

  List<String> drawCondition(String partition) {
    return expandTemplate(random.drawElement(CONDITION_TEMPLATES), partition);
  }

  String drawKey(String partition) {
    return partition
        + random.drawElement(
            collections != null && random.nextBoolean() ? CollectionCommands.KEY_NAMES : KEY_NAMES);
  }

  /** Lets later conditions name a version that a client has read. */
  void recordVersion(String key, long version) {
    knownVersions.put(key, version);
  }

  private List<String> expandTemplate(List<String> template, String partition) {
    List<String> words = new ArrayList<>();
    for (String word : template) {
      switch (word) {
        case "pair" -> {
          String prefix = partition + (random.nextBoolean() ? "s" : "h");
          int sourceIndex = random.nextInt(2);
          Collections.addAll(words, prefix + sourceIndex, prefix + (1 - sourceIndex));
        }
        case "range" -> {
          int start = random.nextInt(maxValueBytes) >> random.nextInt(8);
          Collections.addAll(
              words,
              Integer.toString(start),
              Integer.toString(start + random.nextInt(maxValueBytes)));
        }
        case "version" -> {
          String key = drawKey(partition);
          Collections.addAll(words, key, "VERSION", knownVersions.getOrDefault(key, 0L).toString());
        }
        default -> words.add(drawArgument(word, partition));
      }
    }
    return words;
  }

  private String drawArgument(String word, String partition) {
    return switch (word) {
      case "partition" -> partition;
      case "key" -> drawKey(partition);
      case "string", "hash" ->
          random.drawChance(0.03)
              ? drawKey(partition)
              : partition + word.charAt(0) + random.nextInt(2);
      case "number" -> partition + "n0";
      case "field" -> "f" + random.nextInt(4);
      case "increment" -> Long.toString(++lastUniqueNumber);
      case "offset" -> Integer.toString(drawLength());
      case "ttl" -> LONG_TIME_TO_LIVE;
      case "time" ->
          Long.toString(ProcessClocks.getCorrectMillis(loop) + random.drawLogUniform(5, 600) - 10);
      case "value" -> {
        // Any part of the value identifies its write, so a chunk of another write is noticed.
        String pattern = "v" + ++lastUniqueNumber;
        yield pattern.repeat(1 + drawLength() / pattern.length());
      }
      default -> word;
    };
  }

  private int drawLength() {
    int length = random.drawChance(0.3) ? random.nextInt(maxValueBytes) : 0;
    return length > WorkloadPlan.ValueSize.STREAMED.getMaxBytes()
            && (random.drawChance(0.6) || remainingChunkedValueCount-- <= 0)
        ? 0
        : length;
  }

  private static List<List<String>> parseTemplates(String text) {
    return Stream.of(text.split(", ", -1))
        .map(template -> List.of(template.split(" ", -1)))
        .toList();
  }

  private static List<List<String>> drawMix(SeededRandom random, List<List<String>> templates) {
    List<List<String>> mix = new ArrayList<>(List.of(templates.getFirst()));
    templates.forEach(template ->
        mix.addAll(Collections.nCopies(random.drawElement(List.of(0, 1, 1, 4)), template)));
    return mix;
  }
}
