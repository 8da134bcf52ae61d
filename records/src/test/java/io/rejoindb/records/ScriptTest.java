package io.rejoindb.records;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The limits and the atomicity of scripts. */
class ScriptTest extends ServingFixture {
  private static final String WRITE = "redis.call('incr', KEYS[1]) ";

  private String evaluate(String prefix, String script, String suffix) {
    List<byte[]> words = new ArrayList<>(List.of(TestConnection.splitWords(prefix)));
    words.add(script.getBytes(ISO_8859_1));
    words.addAll(List.of(TestConnection.splitWords(suffix)));
    return TestConnection.format(client.execute(words.toArray(byte[][]::new)));
  }

  private String evaluate(String script) {
    return evaluate("EVAL", script, "1 {t}a");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '¦',
      quoteCharacter = '`',
      textBlock =
          """
          execution time ¦ while true do pcall(function() while true do end end) end
          execution time ¦ string.find(string.rep('a', 5000), string.rep('a*', 20) .. 'b')
          execution time ¦ redis.call('set', '{t}b', ('x'):rep(2000)) while true do redis.call('lcs', '{t}b', '{t}b', 'len') end
          execution time ¦ while true do redis.call('incr', KEYS[1]) end
          bytes of memory ¦ pcall(string.rep, 'x', 2^31 - 1)
          bytes of memory ¦ local s = 'x' while true do s = s .. s end
          bytes of memory ¦ local t = {} for i = 1, 1e9 do t[i] = ('x'):rep(1000) end
          bytes of memory ¦ local f for i = 1, 1e9 do local g, s = f, ('x'):rep(9999) f = function() return g, s end end
          bytes of memory ¦ local t = {} while true do local c = coroutine.wrap(function(s) coroutine.yield() end) c(('x'):rep(9999)) t[#t + 1] = c end
          bytes of memory ¦ local s = ('x'):rep(1e5) s:gsub('.', s)
          bytes of memory ¦ local t = {('x'):rep(9999)} for i = 1, 15 do t = {t, t, t, t} end cmsgpack.pack(t)
          bytes of memory ¦ local t = {('x'):rep(9999)} for i = 1, 20 do t = {t, t} end return t
          recursion ¦ local function f() return 1 + f() end pcall(f)
          recursion ¦ local function f() pcall(f) end f()
          recursion ¦ local function f() coroutine.wrap(f)() end f()
          recursion ¦ local function f() ('x'):gsub('.', f) end f()
          recursion ¦ local function f() table.sort({1, 2}, f) end f()
          recursion ¦ local t = setmetatable({}, {__index = function(t, k) return t[k] end}) return t.x
          recursion ¦ string.find(('a'):rep(9999), ('a?'):rep(9999))
          recursion ¦ cmsgpack.unpack(('\\145'):rep(9999))
          recursion ¦ cjson.decode_max_depth(1e6) cjson.decode(('['):rep(9999))
          writes more than ¦ local s = ('x'):rep(1e5) for i = 1, 300 do redis.pcall('set', '{t}' .. i, s) end
          writes more than ¦ for i = 1, 2e5 do redis.call('set', '{t}b', 1) redis.call('del', '{t}b') end
          """)
  void scriptBeyondALimitChangesNothing(String expectedText, String script) {
    assertThat(evaluate(WRITE + script)).startsWith("ERR").contains(expectedText);
    assertThat(client.call("DBSIZE")).isEqualTo("0");
  }

  @Test
  void scriptWritesMoreOftenThanItsSizeSuggests() {
    assertThat(evaluate("for i = 1, 50000 do " + WRITE + "end return 1")).isEqualTo("1");
    assertThat(client.call("GET {t}a")).isEqualTo("50000");
  }

  @Test
  void garbageDoesNotCountAsMemory() {
    assertThat(evaluate("local s = '' for i = 1, 2000 do s = s .. ('x'):rep(100) end return #s"))
        .isEqualTo("200000");
  }

  @Test
  void callsInLuaNeedNoJavaStack() {
    assertThat(
            evaluate("local function f(n) return n == 0 and 0 or 1 + f(n - 1) end return f(15000)"))
        .isEqualTo("15000");
    assertThat(
            evaluate(
                "local function f(n) if n == 0 then return 1 end return f(n - 1) end return f(1e5)"))
        .isEqualTo("1");
  }

  @Test
  void errorKeepsEarlierWritesExceptInATransaction() {
    assertThat(evaluate(WRITE + "error('failed')")).startsWith("ERR user_script:1: failed");
    assertThat(evaluate("RJ.TXN {t} DO 4 EVAL", WRITE + "return {err = 'MY error'}", "1 {t}a"))
        .isEqualTo("TXNABORT the command at index 0 failed: MY error");
    failOver();
    assertThat(client.call("GET {t}a")).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"NOTAPPLIED x", "NOTAPPLIED\\nx", "MOVED 1 host:1", "UNKNOWNOUTCOME"})
  void scriptCannotMakeAClientRepeatIt(String message) {
    assertThat(evaluate(WRITE + "return {err = '" + message + "'}")).startsWith("ERR ");
    assertThat(evaluate(WRITE + "error({err = '" + message + "'})")).startsWith("ERR ");
    assertThat(client.call("GET {t}a")).isEqualTo("2");
  }

  @Test
  void tokenRunsAScriptOnceAndIsNotUsedByAnUnknownDigest() {
    String script = WRITE + "return {math.random(1e9), {ok = 'x'}, {map = {a = 1}}, false}";
    assertThat(evaluate("RJ.ONCE {t} token EVALSHA", "0".repeat(40), "1 {t}a"))
        .startsWith("NOSCRIPT");
    assertThat(evaluate("RJ.ONCE {t} other RJ.TXN {t} DO 4 EVALSHA", "0".repeat(40), "1 {t}a"))
        .startsWith("NOSCRIPT");
    String reply = evaluate("RJ.ONCE {t} token EVAL", script, "1 {t}a");
    failOver();
    assertThat(evaluate("RJ.ONCE {t} token EVAL", script, "1 {t}a")).isEqualTo(reply);
    assertThat(client.call("RJ.ONCE {t} other INCR {t}a")).isEqualTo("2");
  }

  @Test
  void scriptUsesOnlyItsSlot() {
    assertThat(evaluate("return redis.call('set', KEYS[1] .. ':computed', 1)")).isEqualTo("OK");
    assertThat(evaluate("return redis.call('set', 'other', 1)")).contains("the same slot");
    assertThat(evaluate("return redis.call('mget', KEYS[1], 'other')")).contains("the same slot");
    assertThat(evaluate("return redis.call('flushall')")).contains("all keys");
    assertThat(evaluate("return redis.call('rj.txn', KEYS[1])")).contains("not allowed");
    assertThat(evaluate("return redis.call('eval', 'return 1', 1, KEYS[1])"))
        .contains("not allowed");
    assertThat(evaluate("EVAL_RO", WRITE, "1 {t}a")).contains("read-only scripts");
    assertThat(client.call("DBSIZE")).isEqualTo("1");
  }

  @Test
  void scriptKeepsNoStateBetweenCalls() {
    assertThat(evaluate("cjson.encode_number_precision(2) return cjson.encode(1234)"))
        .isEqualTo("1.2e+03");
    assertThat(evaluate("return cjson.encode(1234)")).isEqualTo("1234");
    assertThat(
            List.of(
                "x = 1",
                "rawset(_G, 'x', 1)",
                "string.x = 1",
                "getmetatable('').x = 1",
                "setmetatable(redis, {})",
                "table.insert(math, 1)",
                "loadstring('x = 1')()"))
        .allSatisfy(script -> assertThat(evaluate(script)).contains("readonly table"));
  }

  @Test
  void scriptReadsAndWritesLargeValues() {
    assertThat(
            evaluate(
                "redis.call('set', KEYS[1], ('ab'):rep(2e6)) for i = 1, 20 do redis.call('get', KEYS[1]) end"
                    + " return redis.call('get', KEYS[1]):sub(-3)"))
        .isEqualTo("bab");
    failOver();
    assertThat(client.call("STRLEN {t}a")).isEqualTo("4000000");
  }

  /** BullMQ's script that completes a job also deletes all jobs beyond the retained number. */
  @Test
  void scriptDeletesAHistoryOf150000Jobs() {
    callAll(
        150,
        page ->
            "EVAL for\ti=%d,%d\tdo\tredis.call('hset','{t}'..i,'f',1)redis.call('zadd',KEYS[1],i,i)end 1 {t}a"
                .formatted(page * 1_000, page * 1_000 + 999));

    assertThat(
            evaluate(
                """
                for _, id in ipairs(redis.call('zrange', KEYS[1], 0, -1)) do
                  local key = '{t}' .. id
                  redis.call('hmget', key, 'parent')
                  redis.call('del', key, key .. ':logs', key .. ':children', key .. ':results')
                end
                return redis.call('del', KEYS[1])
                """))
        .isEqualTo("1");
  }

  /** The jobs are not stored: the lookups of their keys alone exceed the limit. */
  @Test
  @ExpectedToFail(
      value = "The script exceeds the limit on the work of its commands",
      withExceptions = AssertionError.class)
  void scriptDeletesAHistoryOf400000Jobs() {
    assertThat(
            evaluate(
                """
                for id = 1, 400000 do
                  local key = '{t}' .. id
                  redis.call('hmget', key, 'parentKey', 'parent')
                  redis.call('del', key, key .. ':logs', key .. ':dependencies',
                    key .. ':processed', key .. ':failed', key .. ':unsuccessful')
                end
                return 1
                """))
        .isEqualTo("1");
  }

  @Test
  void scriptThatDeletes450000KeysMeetsTheWriteLimit() {
    callAll(
        450,
        page ->
            "EVAL for\ti=%d,%d\tdo\tredis.call('set','{t}'..i,1)end 1 {t}a"
                .formatted(page * 1_000, page * 1_000 + 999));

    assertThat(evaluate("for i = 0, 449999 do redis.call('del', '{t}' .. i) end return 1"))
        .contains("writes more than");
    assertThat(client.call("DBSIZE")).isEqualTo("450000");
  }

  @Test
  void removalsAtTheHeadStayCheapAfterASearchOfTheWholeList() {
    callAll(200, _ -> "RPUSH {t}a" + " waiting".repeat(1000));

    assertThat(
            evaluate(
                "redis.call('lrem', KEYS[1], 1, 'missing')"
                    + " for i = 1, 15000 do redis.call('lrem', KEYS[1], 1, 'waiting') end"
                    + " return redis.call('llen', KEYS[1])"))
        .isEqualTo("185000");
  }

  /** Redisson's delayed queue removes up to 100 due messages in one script. */
  @Test
  void scriptRemoves100ElementsBehind100000Others() {
    callAll(100, _ -> "RPUSH {t}a" + " waiting".repeat(1000));
    client.call("RPUSH {t}a" + " due".repeat(100));

    assertThat(
            evaluate(
                "for i = 1, 100 do redis.call('lrem', KEYS[1], 1, 'due') end"
                    + " return redis.call('llen', KEYS[1])"))
        .isEqualTo("100000");
  }

  /** The model is a Lua table. "Aa" and "BB" have the same hash code. */
  @Test
  void repeatedSearchesOfAListSeeEachChange() {
    assertThat(
            evaluate(
                """
                local model, values = {}, {'Aa', 'BB', ''}
                for i = 4, 300 do values[i] = 'v' .. i end
                for i = 1, 900 do
                  model[i] = values[math.random(300)]
                  redis.call('rpush', KEYS[1], model[i])
                end
                for step = 1, 1500 do
                  local value = values[math.random(step % 2 == 0 and 3 or 300)]
                  local sign = math.random(10) == 1 and -1 or 1
                  local found = {}
                  for i = 1, #model do
                    local index = sign > 0 and i or #model + 1 - i
                    if model[index] == value then found[#found + 1] = index - 1 end
                  end
                  local indexes = redis.call('lpos', KEYS[1], value, 'rank', sign, 'count', 0)
                  assert(table.concat(indexes, ',') == table.concat(found, ','), step)
                  if step % 7 == 0 then
                    local index = math.random(#model)
                    model[index] = value
                    redis.call('lset', KEYS[1], index - 1, value)
                  elseif step % 3 == 0 then
                    local count = math.min(2, #found)
                    assert(redis.call('lrem', KEYS[1], 2 * sign, value) == count, step)
                    for i = 1, count do
                      table.remove(model, found[i] + 1 - (sign > 0 and i - 1 or 0))
                    end
                  end
                end
                return table.concat(model, ',') == table.concat(redis.call('lrange', KEYS[1], 0, -1), ',')
                """))
        .isEqualTo("1");
  }

  /** Celery stores and publishes a task's result in one transaction. */
  @Test
  void valueThatCanBeStoredCanBePublished() {
    assertThat(
            evaluate(
                """
                local result = string.rep('r', 8 * 1024 * 1024)
                redis.call('set', KEYS[1], result)
                redis.call('publish', KEYS[1], result)
                return 'published'
                """))
        .isEqualTo("published");
  }
}
