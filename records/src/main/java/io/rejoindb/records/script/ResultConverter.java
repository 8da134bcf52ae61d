package io.rejoindb.records.script;

import static io.rejoindb.lua.value.Values.NIL;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.commands.reply.ReplySizes;
import io.rejoindb.lua.value.LuaTable;
import io.rejoindb.lua.value.Meter;
import io.rejoindb.lua.value.Values;
import io.rejoindb.records.handler.Replies;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Converts the result of a script to its reply. It calls no metamethod. */
record ResultConverter(Meter meter, RespVersion version) {
  /** With the arrays of the enclosing commands, a {@code ReplyDecoder} can read this depth. */
  private static final int MAX_DEPTH = 24;

  /** In UTF-8 it stays below the limit of a {@code ReplyDecoder} on a line. */
  private static final int MAX_LINE_LENGTH = 16 << 10;

  /** Clients and servers act on these codes, for example by sending a write again. */
  private static final Pattern RESERVED_CODE =
      Pattern.compile(
          "\\s*+(MOVED|ASK|TRYAGAIN|CLUSTERDOWN|OTHERGROUP|NOTAPPLIED|UNKNOWNOUTCOME|TOKENREUSED"
              + "|TOKENRESULT|ROLLEDBACK|SLOTSCHANGED|WRONGCLUSTER|WRONGGROUP)\\b");

  static Reply createError(String message) {
    String line = decodeLine(message);
    return Reply.error(RESERVED_CODE.matcher(line).lookingAt() ? "ERR " + line : line);
  }

  Reply convertValue(Object value, int depth) {
    meter.countAllocation(ReplySizes.ELEMENT_OVERHEAD_BYTES);
    return switch (value) {
      case Double number -> Reply.integer(Values.toLong(number));
      case String text -> {
        meter.countString(text.length());
        yield Reply.bulk(text.getBytes(ISO_8859_1));
      }
      case Boolean flag ->
          flag || version == RespVersion.RESP3 ? Replies.ofBoolean(flag) : Reply.NULL;
      case LuaTable table ->
          depth < MAX_DEPTH
              ? convertTable(table, depth + 1)
              : Reply.error("ERR reached lua stack limit");
      default -> Reply.NULL;
    };
  }

  private Reply convertTable(LuaTable table, int depth) {
    if (table.get("err") instanceof String message) {
      meter.countString(2L * message.length());
      return createError(message);
    }
    if (table.get("ok") instanceof String status) {
      meter.countString(2L * status.length());
      return Reply.simpleString(decodeLine(status));
    }
    if (table.get("double") instanceof Double number) {
      return number.isNaN() ? Reply.bulk("nan") : Reply.float64(number);
    }
    if (table.get("big_number") instanceof String digits) {
      return convertValue(digits, depth);
    }
    if (table.get("verbatim_string") instanceof LuaTable verbatim
        && verbatim.get("format") instanceof String
        && verbatim.get("string") instanceof String text) {
      return convertValue(text, depth);
    }
    List<Reply> elements = new ArrayList<>();
    if (table.get("map") instanceof LuaTable map) {
      map.forEachPair((key, value) -> {
        elements.add(convertValue(key, depth));
        elements.add(convertValue(value, depth));
      });
      return Reply.map(elements);
    }
    if (table.get("set") instanceof LuaTable set) {
      set.forEachPair((key, _) -> elements.add(convertValue(key, depth)));
      return Reply.set(elements);
    }
    for (Object item; (item = table.getItem(elements.size() + 1)) != NIL; ) {
      elements.add(convertValue(item, depth));
    }
    return Reply.array(elements);
  }

  private static String decodeLine(String text) {
    byte[] bytes = text.substring(0, Math.min(text.length(), MAX_LINE_LENGTH)).getBytes(ISO_8859_1);
    return new String(bytes, UTF_8).replace('\r', ' ').replace('\n', ' ');
  }
}
