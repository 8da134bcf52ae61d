package io.rejoindb.backup.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import io.rejoindb.admin.protocol.Json;
import io.rejoindb.config.ConfigException;
import io.rejoindb.records.row.RecordLimits;
import io.rejoindb.resp.feed.Change;
import io.rejoindb.resp.feed.HashField;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetDecoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads and validates the records in a file of JSON lines, in the encoding of {@link ChangeJson}.
 */
final class RecordParser implements AutoCloseable {
  private static final Set<String> PROPERTY_NAMES =
      Set.of(
          "kind",
          "key",
          "version",
          "expiry",
          "value",
          "fields",
          "base64_fields",
          "base",
          "removed",
          ChangeJson.MORE_PROPERTY);

  private static final Pattern EXPIRY = Pattern.compile("0|[0-9]{12,19}");

  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private final Path file;
  private final LineReader lines;
  private final CharsetDecoder decoder = UTF_8.newDecoder();
  private long lineNumber;
  private byte @Nullable [] previousHashKey;
  private long previousExpiryTime;
  private boolean expectsContinuation;

  RecordParser(Path file) throws IOException {
    this.file = file;
    // Each line is decoded by itself, so that an encoding error has the right line number.
    lines = new LineReader(Files.newInputStream(file));
  }

  long getLineNumber() {
    return lineNumber;
  }

  /**
   * Returns the next record or part of a hash, or null at the end.
   *
   * @throws ConfigException with the file, the line and the cause
   */
  Change.@Nullable Write readPart() throws IOException {
    while (lines.hasLine()) {
      lineNumber++;
      byte[] bytes = lines.readLine();
      try {
        if (bytes == null) {
          throw new IllegalArgumentException(
              "the line has more than "
                  + LineReader.MAX_LINE_BYTES
                  + " bytes; continue a large hash in hpatch lines");
        }
        String line = decoder.decode(ByteBuffer.wrap(bytes)).toString();
        if (!line.replace(BYTE_ORDER_MARK, "").isBlank()) {
          Change.Write part =
              parsePart(requireObject(Json.parse(line, JsonElement.class), "the line"));
          previousHashKey = part instanceof Change.HashWrite ? part.key() : null;
          previousExpiryTime = part.expiryTime();
          return part;
        }
      } catch (CharacterCodingException invalid) {
        throw new ConfigException(
            file
                + ":"
                + lineNumber
                + ": not valid UTF-8; write such bytes as {\"base64\": \"...\"}",
            invalid);
      } catch (IllegalArgumentException invalid) {
        throw new ConfigException(file + ":" + lineNumber + ": " + invalid.getMessage(), invalid);
      }
    }
    if (expectsContinuation) {
      throw new ConfigException(
          file
              + ":"
              + lineNumber
              + ": the file ends within a hash, whose last line has more: true");
    }
    return null;
  }

  @Override
  public void close() throws IOException {
    lines.close();
  }

  private Change.Write parsePart(JsonObject json) {
    for (String name : json.keySet()) {
      if (!PROPERTY_NAMES.contains(name)) {
        throw new IllegalArgumentException("unknown property " + new JsonPrimitive(name));
      }
    }
    byte[] key = parseBytes(json.get("key"), "key", RecordLimits.MAX_KEY_BYTES);
    String expiry = json.has("expiry") ? json.get("expiry").toString() : "0";
    // A time in seconds would make the record expire at once.
    checkInput(EXPIRY.matcher(expiry).matches(), "expiry must be an integer of Unix milliseconds");
    long expiryTime = Long.parseLong(expiry);
    String kind = json.get("kind") instanceof JsonPrimitive text ? text.getAsString() : "";
    checkInput(
        !expectsContinuation || kind.equals("hpatch"),
        "expected an hpatch, because the previous line has more: true");
    JsonElement more =
        requireNonNullElse(json.get(ChangeJson.MORE_PROPERTY), new JsonPrimitive(false));
    checkInput(
        more instanceof JsonPrimitive flag && flag.isBoolean(), "more must be true or false");
    expectsContinuation = more.getAsBoolean();
    if (kind.equals("set")) {
      checkInput(!json.has("fields") && !json.has("base64_fields"), "kind set has no fields");
      return Change.StringWrite.ofValue(
          key, 0, expiryTime, parseBytes(json.get("value"), "value", RecordLimits.MAX_VALUE_BYTES));
    }
    boolean isContinuation = kind.equals("hpatch");
    checkInput(isContinuation || kind.equals("hash"), "kind must be set, hash or hpatch");
    checkInput(!json.has("value"), "a hash has no value");
    checkInput(
        !json.has("removed") || json.get("removed").equals(new JsonArray()),
        "removed must be empty");
    checkInput(
        !isContinuation
            || (Arrays.equals(key, previousHashKey) && json.get("key").equals(json.get("base"))),
        "an hpatch must continue the hash of the previous line");
    checkInput(
        !isContinuation || expiryTime == previousExpiryTime,
        "an hpatch must have the expiry of its hash, " + previousExpiryTime);
    List<HashField> fields = new ArrayList<>();
    Set<ByteBuffer> fieldNames = new HashSet<>();
    for (String property : List.of("fields", "base64_fields")) {
      for (Map.Entry<String, JsonElement> field :
          requireObject(requireNonNullElse(json.get(property), new JsonObject()), property)
              .entrySet()) {
        byte[] name =
            property.equals("fields")
                ? field.getKey().getBytes(UTF_8)
                : Base64.getDecoder().decode(field.getKey());
        if (!fieldNames.add(ByteBuffer.wrap(name))) {
          throw new IllegalArgumentException(
              property + " repeats a field's name as " + new JsonPrimitive(field.getKey()));
        }
        fields.add(
            new HashField(
                checkLength(name, "a field's name", RecordLimits.MAX_KEY_BYTES),
                parseBytes(field.getValue(), "a field's value", RecordLimits.MAX_VALUE_BYTES)));
      }
    }
    checkInput(isContinuation || !fields.isEmpty(), "a hash needs a field");
    return new Change.HashWrite(key, 0, expiryTime, isContinuation ? key : null, fields, List.of());
  }

  private static byte[] parseBytes(@Nullable JsonElement json, String description, long maxBytes) {
    if (json instanceof JsonPrimitive text && text.isString()) {
      return checkLength(text.getAsString().getBytes(UTF_8), description, maxBytes);
    }
    if (json instanceof JsonObject object
        && object.size() == 1
        && object.get("base64") instanceof JsonPrimitive text
        && text.isString()) {
      return checkLength(Base64.getDecoder().decode(text.getAsString()), description, maxBytes);
    }
    throw new IllegalArgumentException(description + " must be a string or {\"base64\": \"...\"}");
  }

  private static JsonObject requireObject(JsonElement json, String description) {
    if (json instanceof JsonObject object) {
      return object;
    }
    throw new IllegalArgumentException(description + " must be a JSON object");
  }

  private static byte[] checkLength(byte[] bytes, String description, long maxBytes) {
    if (bytes.length > maxBytes) {
      throw new IllegalArgumentException(
          "%s has %d bytes, but the limit is %d".formatted(description, bytes.length, maxBytes));
    }
    return bytes;
  }

  private static void checkInput(boolean isValid, String message) {
    if (!isValid) {
      throw new IllegalArgumentException(message);
    }
  }
}
