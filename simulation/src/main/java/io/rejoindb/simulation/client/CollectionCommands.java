package io.rejoindb.simulation.client;

import io.rejoindb.simulation.kernel.SeededRandom;
import java.util.ArrayList;
import java.util.List;

/**
 * Draws commands on lists, sets, sorted sets and streams. Members are long, so that a few dozen
 * make a rank tree of several levels.
 */
final class CollectionCommands {
  /** The keys start with l for a list, e for a set, z for a sorted set and x for a stream. */
  static final List<String> KEY_NAMES = List.of("l0", "l1", "e0", "e1", "z0", "z1", "x0", "x1");

  private static final int MEMBER_COUNT = 150;
  private static final List<String> READ_TEMPLATES =
      List.of(
          "LLEN l",
          "LINDEX l index",
          "LRANGE l 0 -1",
          "SCARD e",
          "SISMEMBER e member",
          "SMEMBERS e",
          "XLEN x",
          "XRANGE x - +",
          "ZCARD z",
          "ZRANK z member",
          "ZRANGE z 0 -1 WITHSCORES");
  private static final List<String> WRITE_TEMPLATES =
      List.of(
          "LPUSH l members",
          "RPUSH l members",
          "LPOP l",
          "LREM l 0 member",
          "LINSERT l BEFORE member member",
          "LTRIM l index 60",
          "RPOPLPUSH l0 l1",
          "RPOPLPUSH l1 l0",
          "SADD e members",
          "SREM e members",
          "ZADD z scored",
          "ZADD z scored",
          "ZREM z members",
          "ZREMRANGEBYRANK z index index",
          "XADD x 1-* field member",
          "XADD x 1-* field member",
          "XADD x MAXLEN 20 1-* field member",
          "XDEL x id",
          "XTRIM x MAXLEN index",
          "COPY x0 x1 REPLACE",
          "RENAME l0 l1",
          "RENAME z1 z0",
          "COPY e0 e1 REPLACE",
          "COPY z0 z1 REPLACE");

  private final SeededRandom random;
  private final String padding;

  CollectionCommands(SeededRandom random) {
    this.random = random;
    padding = "x".repeat(random.drawElement(List.of(0, 30, 200)));
  }

  List<String> drawCommand(String partition, boolean isWrite) {
    List<String> words = new ArrayList<>();
    for (String word :
        random.drawElement(isWrite ? WRITE_TEMPLATES : READ_TEMPLATES).split(" ", -1)) {
      switch (word) {
        case "l", "e", "z", "x" -> words.add(partition + word + random.nextInt(2));
        case "index" -> words.add(Integer.toString(random.nextInt(30)));
        case "id" -> words.add("1-" + random.nextInt(30));
        case "member" -> words.add(formatMember(random.nextInt(MEMBER_COUNT)));
        case "members", "scored" -> addMembers(words, word.equals("scored"));
        default -> words.add(KEY_NAMES.contains(word) ? partition + word : word);
      }
    }
    return words;
  }

  /** They are distinct, so that no score changes and returns within one command. */
  private void addMembers(List<String> words, boolean hasScores) {
    int firstNumber = random.nextInt(MEMBER_COUNT);
    int count = random.drawChance(0.3) ? random.nextInt(1, 40) : 1;
    for (int index = 0; index < count; index++) {
      if (hasScores) {
        words.add(Integer.toString(random.nextInt(-5, 20)));
      }
      words.add(formatMember((firstNumber + 7 * index) % MEMBER_COUNT));
    }
  }

  private String formatMember(int number) {
    return padding + number;
  }
}
