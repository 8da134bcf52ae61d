package io.rejoindb.records.script;

import static io.rejoindb.lua.value.Values.NIL;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.Unpooled;
import io.rejoindb.lua.value.LuaTable;
import io.rejoindb.lua.value.Meter;
import io.rejoindb.resp.Doubles;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.ReplyDecoder;
import io.rejoindb.resp.RespEncoder;
import io.rejoindb.resp.RespVersion;
import java.util.List;

/** Converts the reply of a command to a Lua value, as a client of {@code version} would see it. */
record ReplyConverter(Meter meter, RespVersion version) {
  Object convertReply(Reply reply) {
    boolean isResp3 = version == RespVersion.RESP3;
    return switch (reply) {
      case Reply.Int(long value) -> (double) value;
      case Reply.Null _ -> isResp3 ? NIL : false;
      case Reply.Bulk(byte[] array, int offset, int length) -> {
        meter.countString(length);
        yield new String(array, offset, length, ISO_8859_1);
      }
      case Reply.SimpleString(String text) -> wrapValue("ok", convertReply(Reply.bulk(text)));
      case Reply.SimpleError(String message) -> wrapValue("err", convertReply(Reply.bulk(message)));
      case Reply.Float64(double value) ->
          isResp3
              ? wrapValue("double", value)
              : convertReply(Reply.bulk(Doubles.formatDouble(value)));
      case Reply.Array(List<Reply> elements) -> convertList(elements);
      case Reply.Map(List<Reply> elements) ->
          isResp3 ? wrapValue("map", convertEntries(elements, 2)) : convertList(elements);
      case Reply.Set(List<Reply> elements) ->
          isResp3 ? wrapValue("set", convertEntries(elements, 1)) : convertList(elements);
      case Reply.Pairs pairs -> convertReply(pairs.toArray(version));
      case Reply.PairMap map -> convertReply(map.toAggregate(version));
      case Reply.Verbatim(String text) -> convertReply(Reply.bulk(text));
      // The other types are representations of those above.
      default ->
          convertReply(
              requireNonNull(
                  new ReplyDecoder()
                      .decode(Unpooled.wrappedBuffer(RespEncoder.encodeToBytes(reply, version)))));
    };
  }

  private LuaTable wrapValue(String field, Object value) {
    return new LuaTable(meter).put(field, value);
  }

  private LuaTable convertList(List<Reply> elements) {
    LuaTable table = new LuaTable(meter);
    int index = 0;
    for (Reply element : elements) {
      table.initializeItem(++index, convertReply(element));
    }
    return table;
  }

  /** With a {@code step} of 1, each element is a key whose value is true. */
  private LuaTable convertEntries(List<Reply> elements, int step) {
    LuaTable table = new LuaTable(meter);
    for (int index = 0; index < elements.size(); index += step) {
      table.put(
          convertReply(elements.get(index)),
          step == 1 ? true : convertReply(elements.get(index + 1)));
    }
    return table;
  }
}
