package io.rejoindb.records;

import static io.rejoindb.records.row.ChunkedValue.CHUNK_BYTES;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws standard commands on a few keys of one slot, with valid and invalid arguments. */
final class CommandGenerator {
  /** Each word in lower case is a placeholder, and one that ends in {@code ?} is optional. */
  static final List<String> TEMPLATES =
      """
      GET key
      MGET key key? key?
      SET key value
      SET key value option? option? option?
      SETNX key value
      SETEX key seconds value
      PSETEX key millis value
      GETSET key value
      GETDEL key
      GETEX key option? option?
      DELIFEQ key value
      MSET key value pair? key?
      MSETNX key value pair?
      MSETEX 2 key value pair option? option?
      APPEND key value
      STRLEN key
      GETRANGE key offset offset
      SUBSTR key offset offset
      SETRANGE key offset value
      GETBIT key offset
      SETBIT key offset bit
      LCS key key lcs? lcs?
      INCR key
      DECR key
      INCRBY key number
      DECRBY key number
      INCRBYFLOAT key number
      HSET key field value
      HSET key field value field value field?
      HSET key many
      HMSET key field value
      HSETNX key field value
      HGET key field
      HMGET key field field?
      HGETALL key
      HGETDEL key FIELDS bit field
      HGETDEL key FIELDS 2 field field
      HDEL key field field? field?
      HEXISTS key field
      HLEN key
      HSTRLEN key field
      HKEYS key
      HVALS key
      HINCRBY key field number
      HINCRBYFLOAT key field number
      HRANDFIELD key 1000
      HSCAN key 0 COUNT 1000 scan? NOVALUES
      DEL key key?
      UNLINK key
      EXISTS key key? key?
      TOUCH key key?
      TYPE key
      RENAME key key
      RENAMENX key key
      COPY key key REPLACE?
      EXPIRE key seconds
      PEXPIRE key millis
      EXPIREAT key unix condition? condition?
      PEXPIREAT key unixms condition?
      TTL key
      PTTL key
      EXPIRETIME key
      PEXPIRETIME key
      PERSIST key
      SCAN 0 COUNT 1000 scan? scan?
      KEYS pattern
      DBSIZE
      """
          .lines()
          .toList();

  static final List<String> SET_TEMPLATES =
      """
      SADD key member member? member?
      SADD key members
      SREM key member member?
      SREM key members
      SCARD key
      SMEMBERS key
      SISMEMBER key member
      SMISMEMBER key member member?
      SMOVE key key member
      SPOP key everything
      SRANDMEMBER key everything
      SSCAN key 0 COUNT 10000 scan?
      SINTER key key? key?
      SUNION key key? key?
      SDIFF key key? key?
      SINTERSTORE key key key?
      SUNIONSTORE key key key?
      SDIFFSTORE key key key?
      SINTERCARD keys cardinality?
      """
          .lines()
          .toList();

  /** No offset is negative: Valkey 9.1 then replies nothing only for a small sorted set. */
  static final List<String> SORTED_SET_TEMPLATES =
      """
      ZADD key zadd? zadd? score member
      ZADD key zadd? score member score member
      ZADD key scored
      ZADD {t}lex 0 member 0 member 0 member
      ZINCRBY key score member
      ZREM key member member?
      ZREM key members
      ZCARD key
      ZSCORE key member
      ZMSCORE key member member?
      ZRANK key member WITHSCORE?
      ZREVRANK key member WITHSCORE?
      ZCOUNT key bound bound
      ZLEXCOUNT {t}lex lex lex
      ZRANGE key index index REV? zrange?
      ZRANGE key bound bound BYSCORE REV? zrange? zrange?
      ZRANGE {t}lex lex lex BYLEX REV? zrange?
      ZREVRANGE key index index zrange?
      ZRANGEBYSCORE key bound bound zrange? zrange?
      ZREVRANGEBYSCORE key bound bound zrange? zrange?
      ZRANGEBYLEX {t}lex lex lex zrange?
      ZREVRANGEBYLEX {t}lex lex lex zrange?
      ZRANGESTORE key key index index REV?
      ZRANGESTORE key key bound bound BYSCORE REV? zrange?
      ZREMRANGEBYRANK key index index
      ZREMRANGEBYSCORE key bound bound
      ZREMRANGEBYLEX {t}lex lex lex
      ZPOPMIN key count?
      ZPOPMAX key count?
      ZMPOP keys extreme popcount?
      BZPOPMIN key key? timeout
      BZPOPMAX key timeout
      BZMPOP timeout keys extreme popcount?
      ZRANDMEMBER key everything
      ZSCAN key 0 COUNT 10000 scan? NOSCORES
      ZINTER keys algebra? algebra?
      ZUNION keys algebra? algebra?
      ZDIFF keys algebra?
      ZINTERSTORE key keys algebra? algebra?
      ZUNIONSTORE key keys algebra? algebra?
      ZDIFFSTORE key keys
      ZINTERCARD keys cardinality?
      """
          .lines()
          .toList();

  /** {@code LSET} gets no huge index, of which Valkey 9.1 uses only the low 32 bits. */
  static final List<String> LIST_TEMPLATES =
      """
      LPUSH key item item?
      RPUSH key item item?
      LPUSH key members
      RPUSH key members
      LPUSHX key item
      RPUSHX key item item?
      LPOP key count?
      RPOP key count?
      LMPOP keys side popcount?
      LMOVE key key side side
      RPOPLPUSH key key
      BLPOP key key? timeout
      BRPOP key timeout
      BLMPOP timeout keys side popcount?
      BLMOVE key key side side timeout
      BRPOPLPUSH key key timeout
      LLEN key
      LINDEX key index
      LRANGE key index index
      LRANGE key 0 -1
      LSET key offset item
      LTRIM key index index
      LINSERT key pivot item item
      LREM key index item
      LPOS key item lpos? lpos? lpos?
      """
          .lines()
          .toList();

  /**
   * They show no time, and none trims with {@code ~}, which depends on Valkey's nodes. {@code
   * XREAD} gets no {@code +}, for which Valkey 9.1 misses the last entry once a later one is
   * deleted.
   */
  static final List<String> STREAM_TEMPLATES =
      """
      XADD stream trim? newid field value
      XADD stream newid field item field member field?
      XADD stream 7-* field member
      XADD stream 7-* field member
      XADD stream 7-* field member
      XADD stream NOMKSTREAM 7-* field member
      XTRIM stream trim trim?
      XDEL stream id id? id?
      XLEN key
      XRANGE stream idbound idbound popcount?
      XRANGE stream - +
      XREVRANGE stream idbound idbound popcount?
      XSETID stream id setid? setid?
      XREAD popcount? STREAMS stream readid
      XREAD STREAMS stream key readid readid?
      XGROUP CREATE stream group readid MKSTREAM? entriesread?
      XGROUP CREATE stream group 0 MKSTREAM
      XGROUP SETID stream group readid entriesread?
      XGROUP subcommand
      XREADGROUP GROUP group consumer COUNT count NOACK? STREAMS stream >
      XREADGROUP GROUP group consumer STREAMS stream stream > readid
      XREADGROUP GROUP group consumer popcount? STREAMS stream readid
      XACK stream group id id? id?
      XPENDING stream group
      XPENDING stream group idbound idbound count consumer?
      XPENDING stream group - + 1000 consumer?
      XCLAIM stream group consumer idle id id? claim? claim?
      XAUTOCLAIM stream group consumer idle idbound popcount? JUSTID?
      XINFO GROUPS stream
      XINFO STREAM stream
      XINFO STREAM stream FULL popcount?
      XINFO CONSUMERS stream group
      """
          .lines()
          .toList();

  /** Commands on keys of any type, which join those of a collection type. */
  private static final List<String> KEY_TEMPLATES =
      List.of(
          "TYPE key",
          "RENAME key key",
          "COPY key key REPLACE",
          "PEXPIREAT key unixms",
          "PEXPIRETIME key");

  static final String KEYS = "{t}a|{t}b|{t}c|{t}ab|{t}\u00ff|{t}[x]";

  private static final String NUMBERS =
      "0|1|-1|7|-0|+1|01|1.5|-0.1|0.1|0.2|3.0e3|1e-20|5.|.5|1e300|inf|nan|x||9223372036854775807"
          + "|-9223372036854775808|9223372036854775808|123456789.123456789";

  private static final Map<String, String> CHOICES =
      Map.ofEntries(
          Map.entry("key", KEYS),
          Map.entry("pair", "key value"),
          Map.entry("keys", "1 key|2 key key|2 key key|2 key key|3 key key key|0 key|9 key|x key"),
          Map.entry("member", "a|b|ab|a\u0000||\u00ff|m1|m7|m77|m150|long"),
          Map.entry("item", "member|member|member|value"),
          Map.entry("everything", "10000|10000|0|x"),
          Map.entry("count", "1|2|5|40|0|-1|x"),
          Map.entry(
              "index",
              "0|0|1|3|70|200|-1|-1|-2|-50|-300|9223372036854775807|-9223372036854775808|x"),
          Map.entry(
              "score",
              "0|1|1|-1|2.5|0.1|0.2|77|1e17|1e23|1.5e-9|123456789.123456789|inf|-inf|+Inf|nan|x"),
          Map.entry("bound", "score|score|-inf|+inf|(1|(0|(2.5|(77|(-inf|(inf|(x"),
          Map.entry("lex", "-|+|[a|(a|[ab|(b|[|(|[m7|(m7|a|"),
          Map.entry("zadd", "NX|XX|GT|LT|CH|ch|INCR|INCR"),
          Map.entry(
              "zrange",
              "WITHSCORES|WITHSCORES|LIMIT 0 count|LIMIT 2 count|LIMIT 40 5|LIMIT x 1|LIMIT 3 -1|LIMIT 1|REV|X"),
          Map.entry(
              "algebra",
              "WITHSCORES|WITHSCORES|WEIGHTS 2 0.5|WEIGHTS 3|WEIGHTS x 1|AGGREGATE extreme|AGGREGATE SUM"),
          Map.entry("cardinality", "LIMIT count|LIMIT|X"),
          Map.entry("extreme", "MIN|MAX|max|X"),
          Map.entry("side", "LEFT|RIGHT|LEFT|right|X"),
          Map.entry("popcount", "COUNT count|COUNT count|COUNT|COUNT 1 X"),
          Map.entry("pivot", "BEFORE|AFTER|after|X"),
          Map.entry("lpos", "RANK index|RANK 2|RANK -2|COUNT count|MAXLEN count|X"),
          Map.entry("timeout", "0|0|1.5|1e3|-1|x|1e19"),
          Map.entry("stream", "{t}a|{t}a|{t}a|{t}b|key"),
          Map.entry("group", "g|g|g|g:|" + "g".repeat(100)),
          Map.entry("consumer", "a|a|a:|b b|\u00ff|"),
          Map.entry("id", "0|3|7|7-1|7-2|7-3|7-4|7-5|7-7|7-9|7-10|7-12|7-20|07-+1|x|7-|-"),
          Map.entry("newid", "id|id|0-*|3-*|7-*|7-*|x-*"),
          Map.entry("readid", "id|id|0|0|$|>"),
          Map.entry("idbound", "id|id|-|-|+|+|(7|(7-2|(0-0|(+|18446744073709551615"),
          Map.entry("trim", "MAXLEN 40|MAXLEN = 9|MAXLEN count|MINID id|MAXLEN 40 LIMIT 1"),
          Map.entry("setid", "ENTRIESADDED count|MAXDELETEDID id|X"),
          Map.entry("entriesread", "ENTRIESREAD count|ENTRIESREAD -2|X"),
          Map.entry(
              "subcommand",
              "DESTROY stream group|CREATECONSUMER stream group consumer|DELCONSUMER stream group consumer|DELCONSUMER stream group|X key g"),
          Map.entry("idle", "0|0|0|-1|3600000|x"),
          Map.entry("claim", "FORCE|JUSTID|RETRYCOUNT count|IDLE 5|LASTID id|X|TIME"),
          Map.entry("field", "f|g|h||f1|f77"),
          Map.entry("number", NUMBERS),
          Map.entry("value", "number|number|hello|yellow|\u0000\r\n\u00ff|long"),
          Map.entry("offset", "0|1|2|5|-1|-2|-7|40|-100|x"),
          Map.entry("bit", "0|1|1|2"),
          Map.entry("seconds", "100000|200000|0|-1|x|9223372036854775807"),
          Map.entry("millis", "300000000|0|-5|1.5|9223372036854775807"),
          Map.entry("unix", "4000000000|4100000000|1|0|-1|9223372036854775807"),
          Map.entry("unixms", "4000000000499|4100000000500|1000|9223372036854775807"),
          Map.entry("condition", "NX|XX|GT|LT|gT|AB"),
          Map.entry("lcs", "LEN|IDX|IDX|WITHMATCHLEN|MINMATCHLEN offset|X"),
          Map.entry("scan", "MATCH pattern|MATCH pattern|TYPE Hash|TYPE String|TYPE X|COUNT 0|X"),
          Map.entry("pattern", "*|{t}*|{t}a*|*[a-b]|*[^a]|{t}?|*\\[x\\]|f*7|?|*a*b|{t}[|*[b-a]?"),
          Map.entry(
              "option",
              "NX|XX|GET|gEt|KEEPTTL|PERSIST|IFEQ value|EX seconds|PX millis|EXAT unix|PXAT unixms|X"));

  private final Random random;
  private final Map<String, String> choicesByPlaceholder = new HashMap<>(CHOICES);
  private final List<String> templates = new ArrayList<>(TEMPLATES);

  CommandGenerator(long seed) {
    random = new Random(seed);
  }

  /** Returns a generator whose value lengths and offsets are near the boundaries of chunks. */
  static CommandGenerator createForLargeValues(long seed) {
    CommandGenerator generator = new CommandGenerator(seed);
    List<String> values = new ArrayList<>(List.of("", "7", "hello"));
    List<String> offsets = new ArrayList<>(List.of("0", "-1", "-3"));
    for (int boundary : new int[] {CHUNK_BYTES, 2 * CHUNK_BYTES, 8 * CHUNK_BYTES}) {
      for (int length = boundary - 1; length <= boundary + 1; length++) {
        offsets.add(Integer.toString(length));
        if (boundary <= 2 * CHUNK_BYTES) {
          values.add(LargeValueTest.createValue(length, length));
        }
      }
    }
    generator.choicesByPlaceholder.put("value", String.join("|", values));
    generator.choicesByPlaceholder.put("offset", String.join("|", offsets));
    generator.templates.removeIf(template -> template.startsWith("LCS"));
    return generator;
  }

  /** Restricts this generator to {@code collectionTemplates}, and a few commands on any key. */
  CommandGenerator selectTemplates(List<String> collectionTemplates) {
    templates.clear();
    templates.addAll(collectionTemplates);
    templates.addAll(KEY_TEMPLATES);
    return this;
  }

  /** Returns the templates of all types. */
  static List<String> listAllTemplates() {
    return Stream.of(
            TEMPLATES, SET_TEMPLATES, SORTED_SET_TEMPLATES, LIST_TEMPLATES, STREAM_TEMPLATES)
        .flatMap(List::stream)
        .toList();
  }

  String drawCommand() {
    if (random.nextInt(500) == 0) {
      return random.nextBoolean() ? "FLUSHALL" : "FLUSHDB ASYNC";
    }
    List<String> words = new ArrayList<>();
    expandTemplate(templates.get(random.nextInt(templates.size())), words, true);
    if (words.size() == 2 && random.nextInt(50) == 0) {
      words.removeLast();
    }
    return String.join(" ", words);
  }

  /** Returns one command, or in a third of the calls up to 12. */
  List<String> drawTransaction() {
    return Stream.generate(this::drawCommand)
        .limit(random.nextInt(3) == 0 ? random.nextInt(2, 13) : 1)
        .toList();
  }

  private void expandTemplate(String template, List<String> words, boolean allowsOptional) {
    for (String token : template.split(" ", -1)) {
      boolean isOptional = allowsOptional && token.endsWith("?");
      String word = isOptional ? token.substring(0, token.length() - 1) : token;
      if (isOptional && random.nextBoolean()) {
        continue;
      }
      if (choicesByPlaceholder.containsKey(word)) {
        String[] choices = choicesByPlaceholder.get(word).split("\\|", -1);
        expandTemplate(choices[random.nextInt(choices.length)], words, false);
      } else if (word.equals("many")) {
        IntStream.range(0, random.nextInt(100, 300))
            .forEach(index -> words.addAll(List.of("f" + index, "v" + index)));
      } else if (word.equals("members") || word.equals("scored")) {
        for (int member : random.ints(random.nextInt(1, 400), 0, 1000).toArray()) {
          if (word.equals("scored")) {
            words.add(Double.toString(random.nextInt(-20, 200) / 2.0));
          }
          words.add("m" + member);
        }
      } else {
        words.add(word.equals("long") ? "ab".repeat(random.nextInt(300)) : word);
      }
    }
  }
}
