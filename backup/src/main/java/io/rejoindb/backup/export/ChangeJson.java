package io.rejoindb.backup.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import io.rejoindb.client.FeedTransaction;
import io.rejoindb.resp.feed.Change;
import io.rejoindb.resp.feed.HashField;
import io.rejoindb.resp.feed.SlotRanges;
import java.util.Arrays;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * Writes changes as JSON. Bytes are a string if they are UTF-8, and otherwise {@code {"base64":
 * ...}}.
 */
public final class ChangeJson {
  /** Is true in each line of an exported hash except its last. */
  static final String MORE_PROPERTY = "more";

  private ChangeJson() {}

  /** Returns the line of the change at {@code changeIndex} of {@code transaction}. */
  public static JsonObject encodeLine(FeedTransaction transaction, int changeIndex) {
    JsonObject line = encodeChange(transaction.changes().get(changeIndex));
    line.addProperty("group", transaction.group());
    line.addProperty("index", transaction.index());
    line.addProperty("time", transaction.timeMillis());
    line.addProperty("copy", transaction.isCopy());
    line.addProperty("last", changeIndex + 1 == transaction.changes().size());
    return line;
  }

  /** {@code changeCount} lets a reader detect that it has missed lines of this run. */
  public static JsonObject encodeCursor(String cursor, long changeCount) {
    JsonObject line = new JsonObject();
    line.addProperty("kind", "cursor");
    line.addProperty("cursor", cursor);
    line.addProperty("count", changeCount);
    return line;
  }

  /** Encodes a write, a deletion or a flush. */
  public static JsonObject encodeChange(Change change) {
    return switch (change) {
      case Change.StringWrite write -> encodeString(write);
      case Change.ElementWrite write -> encodeElements(write);
      case Change.Deletion deletion ->
          encodeKey(deletion.isExpiry() ? "expire" : "delete", deletion.key(), deletion.version());
      case Change.Flush flush -> {
        JsonObject json = new JsonObject();
        json.addProperty("kind", "flush");
        json.addProperty("slots", SlotRanges.formatSlots(flush.slots()));
        yield json;
      }
      case Change.Release _, Change.Acquire _ ->
          throw new IllegalArgumentException("change affects no record: " + change);
    };
  }

  private static JsonObject encodeString(Change.StringWrite write) {
    JsonObject json = encodeWrite(write.baseKey() == null ? "set" : "patch", write);
    if (write.baseKey() == null) {
      json.add("value", encodeBytes(write.computeValue(new byte[0])));
    } else {
      JsonObject segments = new JsonObject();
      write
          .segments()
          .forEach(segment ->
              segments.add(Integer.toString(segment.offset()), encodeBytes(segment.content())));
      json.addProperty("length", write.length());
      json.add("segments", segments);
    }
    return json;
  }

  private static JsonObject encodeElements(Change.ElementWrite write) {
    JsonObject json;
    if (write instanceof Change.HashWrite) {
      json = encodeWrite(write.baseKey() == null ? "hash" : "hpatch", write);
    } else {
      json = encodeWrite(write.baseKey() == null ? "collection" : "cpatch", write);
      json.addProperty("type", write.type());
    }
    JsonObject fields = new JsonObject();
    JsonObject binaryFields = new JsonObject();
    for (HashField field : write.elements()) {
      String name = decodeUtf8(field.name());
      if (name != null) {
        fields.add(name, encodeBytes(field.value()));
      } else {
        binaryFields.add(
            Base64.getEncoder().encodeToString(field.name()), encodeBytes(field.value()));
      }
    }
    json.add("fields", fields);
    if (!binaryFields.isEmpty()) {
      json.add("base64_fields", binaryFields);
    }
    if (write.baseKey() != null) {
      JsonArray removedNames = new JsonArray();
      write.removedNames().forEach(name -> removedNames.add(encodeBytes(name)));
      json.add("removed", removedNames);
    }
    return json;
  }

  private static JsonObject encodeWrite(String kind, Change.Write write) {
    JsonObject json = encodeKey(kind, write.key(), write.version());
    if (write.expiryTime() != 0) {
      json.addProperty("expiry", write.expiryTime());
    }
    if (write.baseKey() != null) {
      json.add("base", encodeBytes(write.baseKey()));
    }
    return json;
  }

  private static JsonObject encodeKey(String kind, byte[] key, long version) {
    JsonObject json = new JsonObject();
    json.addProperty("kind", kind);
    json.add("key", encodeBytes(key));
    json.addProperty("version", version);
    return json;
  }

  private static JsonElement encodeBytes(byte[] bytes) {
    String text = decodeUtf8(bytes);
    if (text != null) {
      return new JsonPrimitive(text);
    }
    JsonObject json = new JsonObject();
    json.addProperty("base64", Base64.getEncoder().encodeToString(bytes));
    return json;
  }

  private static @Nullable String decodeUtf8(byte[] bytes) {
    String text = new String(bytes, UTF_8);
    return Arrays.equals(text.getBytes(UTF_8), bytes) ? text : null;
  }
}
