package io.rejoindb.records;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Draws Lua programs from a grammar. They depend on nothing that Lua leaves undefined: the order of
 * a table's keys, the length of a table with holes, addresses, or the sign of a NaN.
 */
final class ScriptGenerator {
  /** {@code show} prints any value, and {@code try} records the results or the error of a call. */
  private static final String PRELUDE =
      """
      local out = {}
      local function show(v, depth)
        if type(v) == 'number' then return v ~= v and 'NaN' or string.format('%.17g', v + 0) end
        if type(v) == 'string' then return '"' .. v:gsub('%-nan', 'nan'):gsub('%-NAN', 'NAN') .. '"' end
        if type(v) ~= 'table' then return type(v) == 'boolean' and tostring(v) or type(v) end
        if depth > 3 then return '...' end
        local parts = {}
        for key, value in pairs(v) do parts[#parts + 1] = key ~= 'ignore_error_stats_update' and show(key, 9) .. '=' .. show(value, depth + 1) or nil end
        table.sort(parts)
        return '{' .. table.concat(parts, ',') .. '}'
      end
      local function add(...)
        local parts = {}
        for i = 1, select('#', ...) do parts[i] = show((select(i, ...)), 0) end
        out[#out + 1] = table.concat(parts, ' ')
      end
      local function try(f) add(pcall(f)) end
      local a, b, t = 1, 'x', {}
      local function many(...) return ... end
      local meta = {__add = function(x, y) return type(x) .. type(y) end, __unm = function() return 'unm' end,
        __concat = function(x, y) return type(y) end, __eq = function() return 1 end,
        __lt = function() return nil end, __call = function(_, ...) return select('#', ...) end,
        __index = function(_, k) return k end, __tostring = function() return 'object' end}
      local object, other = setmetatable({}, meta), setmetatable({}, meta)
      """;

  /** In each line a name and its alternatives. {@code $name} stands for one of those. */
  private static final Map<String, List<String>> GRAMMAR =
      parseGrammar(
          """
          int: 1 ¦ 2 ¦ 3 ¦ 5 ¦ 0 ¦ (-1) ¦ (-2) ¦ 7 ¦ 12
          number: $int ¦ $int ¦ $digits ¦ $digits.$digits ¦ (-$digits.5) ¦ 0.1 ¦ 19.999 ¦ 2.5 ¦ 1e15 ¦ 1e100 ¦ 0xff ¦ .5e-7 ¦ 1799412000123 ¦ 2^53 ¦ 2^31 ¦ 255 ¦ 65536 ¦ (-129) ¦ (-32769) ¦ (-2^31-1) ¦ $digits$digits$digits.$digitse-$digit ¦ ($number $arithmetic $number) ¦ ($number / 3)
          digit: 0 ¦ 1 ¦ 2 ¦ 3 ¦ 4 ¦ 5 ¦ 6 ¦ 7 ¦ 8 ¦ 9
          digits: 1$digit ¦ 9$digit$digit ¦ 4$digit$digit$digit$digit ¦ 7
          arithmetic: + ¦ - ¦ * ¦ + ¦ *
          operator: + ¦ - ¦ * ¦ == ¦ ~= ¦ < ¦ <= ¦ > ¦ >= ¦ and ¦ or ¦ and ¦ or ¦ ..
          piece: a ¦ b ¦ ab ¦ A ¦ 1 ¦ 23 ¦ . ¦ , ¦ ( ¦ ) ¦ - ¦ % ¦ \\n ¦ \\032 ¦ \\255 ¦ \\t ¦ \\" ¦ / ¦ ] ¦ _ ¦ \\\\
          text: $piece ¦ $piece$text ¦ $piece$piece$text ¦ $piece$piece$piece$text
          string: '$text' ¦ "$text" ¦ '' ¦ '$digits' ¦ [==[x]]y]==] ¦ $numeral ¦ ('$text' .. $number)
          numeral: '1' ¦ ' 0x1F ' ¦ '1e2' ¦ '1e' ¦ '-.5' ¦ '5.' ¦ '0x' ¦ '1 2' ¦ 'z' ¦ '0010' ¦ '123456789012345678' ¦ '+3' ¦ '1e999'
          scalar: $number ¦ $string ¦ true ¦ false
          list: {} ¦ {$scalar} ¦ {$scalar, $data; $scalar,} ¦ {many($scalar, $scalar)} ¦ {many(1, 2), $scalar}
          data: $scalar ¦ $scalar ¦ $list ¦ {key = $data} ¦ {[$int] = $scalar}
          value: $scalar ¦ $scalar ¦ nil ¦ a ¦ b ¦ t ¦ t.x ¦ t[$int] ¦ object ¦ other ¦ $list ¦ $expression
          expression: $value $operator $value ¦ ($value $operator $value $operator $value) ¦ not $value ¦ - $value ¦ #$string ¦ many($value, $value) ¦ (many($value, $value)) ¦ object($value) ¦ object[$value] ¦ $number % $digits ¦ $number % -$digits ¦ 2 ^ -$digit ¦ -2 ^ 2 ¦ a.field ¦ t.x.y ¦ b:upper() ¦ t:missing() ¦ a() ¦ type($value)
          statement: add($value, $value) ¦ a = $value ¦ a, b = $value ¦ a, t.x, b = b, many($value, $value) ¦ t[$value] = $scalar ¦ local a, b = $value, $value, $value add(a, b) ¦ local c add(c) ¦ if $value then $block elseif $value then $block else $block end ¦ for i = $int, $int do add(i) $block end ¦ for i = 3, 1, -0.5 do if i < 2 then break end t.x = function() return i end $block end ¦ for i, v in ipairs($list) do add(i, v) $block end ¦ do local n = 0 repeat local m = n n = n + 1 $block until m > 1 end ¦ do local n = 0 while n < 2 do n = n + 1 local f = function() n = n + 1 return n end add(f()) $block end end ¦ do local function f(x, ...) add(x, select('#', ...), ...) return ..., x end add(f($value, $value, $value)) add(f()) end ¦ do local f = {} for i = 1, 3 do local j = i f[i] = function() j = j + i return j end end add(f[1](), f[3](), f[1]()) end ¦ do local o = {n = {}} function o.n:m(x) return self == o.n, x end add(o.n:m($value)) end ¦ try(function() $block return $value end) ¦ try(function() error($scalar, $level) end) ¦ add(xpcall(function() $block end, function(e) return {e} end)) ¦ do local c = coroutine.create(function(x) add(coroutine.yield(x, $value)) $block return a end) for i = 1, 3 do add(coroutine.resume(c, i)) add(coroutine.status(c)) end end ¦ for v in coroutine.wrap(function() for i = 1, 2 do coroutine.yield(i) end end) do add(v) end
          level: 0 ¦ 1 ¦ nil
          block: $statement; ¦ $statement; $statement; ¦ add(a, b);
          class: a ¦ b ¦ . ¦ %a ¦ %d ¦ %s ¦ %w ¦ %W ¦ %p ¦ %u ¦ %c ¦ %x ¦ %. ¦ %% ¦ [ab] ¦ [^a-c%d] ¦ []-] ¦ [%]_] ¦ ,
          item: $class ¦ $class* ¦ $class+ ¦ $class- ¦ $class? ¦ ($class+) ¦ ($class*$class) ¦ () ¦ %b() ¦ %f[%w] ¦ (.)%1 ¦ $class ¦ $class+
          pattern: '$item' ¦ '$item$item' ¦ '^$item$item' ¦ '$item$item$dollar' ¦ '$item$item$item' ¦ '' ¦ '$text'
          flags:  ¦  ¦ - ¦ 0 ¦ + ¦ # ¦ \\032 ¦ -+ ¦ 0+
          size:  ¦ 8 ¦ .0 ¦ .3 ¦ 12.5 ¦ .14 ¦ .20
          json: $digits ¦ -0.5e2 ¦ true ¦ null ¦ "a\\\\n\\\\u00e9\\\\ud83d\\\\ude00" ¦ "$text" ¦ [] ¦ {} ¦ [$json, $json] ¦ {"k": $json, "l":$json} ¦ [$json $piece] ¦ {$json} ¦ "\\\\ud83d" ¦ 0x1 ¦ -
          field: b ¦ B ¦ h ¦ H ¦ i ¦ I ¦ l ¦ i3 ¦ I5 ¦ d ¦ f ¦ xb
          layout: $field$field ¦ >$field$field ¦ <!$field$field ¦ !2 $field>$field
          call: tostring($scalar) ¦ tonumber($value) ¦ tonumber($numeral) ¦ tonumber($numeral, $radix) ¦ select($int, 1, 2, 3) ¦ unpack($list, $int, $int) ¦ assert($value, $string) ¦ rawequal($value, $value) ¦ tostring(object) ¦ next({}) ¦ string.sub($string, $int, $int) ¦ ($string):byte($int, $int) ¦ string.char($int, 200) ¦ string.rep($string, $int) ¦ string.$unary($value) ¦ string.find('$text', $pattern, $int) ¦ string.find('$text', '$piece', $int, true) ¦ string.match('$text$text', $pattern) ¦ string.gsub('$text$text', $pattern, $replacement) ¦ string.gsub('$text', $pattern, '%0%0', $int) ¦ (function() local r = {} for x, y in ('$text$text'):gmatch($pattern) do r[#r + 1] = {x, y} end return r end)() ¦ string.format('%$flags$size$float|', $number) ¦ string.format('%$flags$size$integer|%%', $digits * $int) ¦ string.format('%d %s', 1799412000123, $scalar) ¦ string.format('%-5.2s|%q|%c', '$text', '$text', 65) ¦ math.$function($number) ¦ math.fmod($number, $digits) ¦ math.max($number, $number, $value) ¦ math.min($number, $number) ¦ math.ldexp($number, $int) ¦ (function() math.randomseed($digits) return math.random(), math.random($int), math.random($int, 9) end)() ¦ table.concat($list, $string) ¦ table.concat({1, 2, 3}, ',', $int, $int) ¦ (function() local l = {5, 6, 7} table.insert(l, $scalar) table.insert(l, 2, $scalar) return table.remove(l, $int), table.remove(l), l, #l, table.getn(l), table.maxn(l) end)() ¦ (function() local l = {$digits, $digits, $int, $digits, $int} table.sort(l, function(x, y) return x > y end) return l end)() ¦ bit.$bitwise($number % 2^40, $int) ¦ bit.tohex($digits * $int, $int) ¦ cjson.encode($data) ¦ cjson.decode('$json') ¦ cjson.decode(cjson.encode($data)) ¦ cmsgpack.pack($data, $data) ¦ cmsgpack.unpack(cmsgpack.pack($data, nil, $data)) ¦ cmsgpack.unpack_one(cmsgpack.pack($data, $data)) ¦ cmsgpack.unpack(cmsgpack.pack($data):sub(1, -2)) ¦ struct.pack('$layout', $digits * $int, $digits) ¦ struct.unpack('$layout', '$text$text$text', $digit) ¦ struct.size('$layout') ¦ struct.unpack('sBc0', struct.pack('sBc0', '$text', 1, '$text')) ¦ redis.sha1hex($scalar) ¦ redis.error_reply('$text') ¦ loadstring('return 1 $piece$piece')
          radix: 2 ¦ 8 ¦ 16 ¦ 36
          unary: len ¦ upper ¦ lower ¦ reverse
          replacement: '<%1>' ¦ '' ¦ '%%%2' ¦ {a = 1, b = false} ¦ function(x, y) return y or #tostring(x) end ¦ 5
          float: f ¦ e ¦ g ¦ G ¦ E
          integer: d ¦ i ¦ x ¦ X ¦ o ¦ u
          function: floor ¦ ceil ¦ abs ¦ sqrt ¦ modf ¦ frexp ¦ deg ¦ rad
          bitwise: band ¦ bor ¦ bxor ¦ lshift ¦ rshift ¦ arshift ¦ rol ¦ ror ¦ tobit ¦ bnot ¦ bswap
          key: KEYS[1] ¦ KEYS[2] ¦ KEYS[1] .. 'undeclared'
          command: 'set', $key, $scalar ¦ 'get', $key ¦ 'del', $key ¦ 'incrby', $key, $number ¦ 'hset', $key, 'f', $number ¦ 'hgetall', $key ¦ 'hmget', $key, 'f', 'g' ¦ 'rpush', $key, $number, $string ¦ 'lrange', $key, 0, -1 ¦ 'zadd', $key, $digits / 8, $string ¦ 'zrange', $key, 0, -1, 'withscores' ¦ 'zpopmin', $key ¦ 'zscore', $key, '' ¦ 'sadd', $key, 1 ¦ 'smembers', $key ¦ 'type', $key ¦ 'lpop', $key, 2 ¦ 'ping' ¦ 'get' ¦ 'unknown'
          result: $data ¦ nil ¦ {1, nil, 3} ¦ {ok = 'fine'} ¦ {err = 'MY $digits'} ¦ {double = $digits / 8} ¦ {map = {a = $scalar}} ¦ {set = {a = 1}} ¦ redis.call($command) ¦ redis.pcall($command) ¦ error($scalar) ¦ undefined ¦ t.x.y
          step: try(function() $block end) ¦ try(function() return $call end) ¦ try(function() return $call end) ¦ try(function() return $call end) ¦ add(redis.pcall($command)) ¦ redis.setresp(3) add(redis.pcall($command)) redis.setresp(2)
          """);

  private static final Pattern SYMBOL =
      Pattern.compile(
          GRAMMAR.keySet().stream()
              .sorted(Comparator.comparingInt(String::length).reversed())
              .collect(Collectors.joining("|", "\\$(", ")")));
  private static final int MAX_DEPTH = 7;

  private final Random random;

  ScriptGenerator(long seed) {
    random = new Random(seed);
  }

  /** Returns a line that appends its observations to the list {@code out}. */
  String drawStep() {
    return expand("$step", 0);
  }

  /** Returns a script that replies the observations of {@code step}. */
  static String createScript(String step) {
    return PRELUDE + step + "\nreturn out";
  }

  /** Returns a script that tests the conversion of a result or an error. */
  String drawResultScript() {
    return PRELUDE + "return " + expand("$result", 0);
  }

  /** Beyond the depth limit it takes first alternatives, which end the recursion. */
  private String expand(String template, int depth) {
    return SYMBOL
        .matcher(template)
        .replaceAll(match -> {
          List<String> alternatives = GRAMMAR.get(match.group(1));
          int index = depth >= MAX_DEPTH ? 0 : random.nextInt(alternatives.size());
          return Matcher.quoteReplacement(expand(alternatives.get(index), depth + 1));
        })
        .replace("$dollar", "$");
  }

  private static Map<String, List<String>> parseGrammar(String text) {
    return text.lines()
        .map(line -> line.split(": ", 2))
        .collect(Collectors.toMap(rule -> rule[0], rule -> List.of(rule[1].split(" ¦ ", -1))));
  }
}
