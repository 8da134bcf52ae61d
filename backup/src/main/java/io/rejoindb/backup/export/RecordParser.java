package io.rejoindb.backup.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import io.rejoindb.admin.protocol.Json;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.config.ConfigException;
import io.rejoindb.records.row.RecordLimits;
import io.rejoindb.records.type.collection.CollectionType;
import io.rejoindb.records.type.hash.HashType;
import io.rejoindb.records.type.registry.ValueTypes;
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
          "type",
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
  private Change.@Nullable Write previousPart;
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
   * Returns the next record or part of a collection, or null at the end.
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
                  + " bytes; continue a large hash in hpatch lines, or another collection in cpatch lines");
        }
        String line = decoder.decode(ByteBuffer.wrap(bytes)).toString();
        if (!line.replace(BYTE_ORDER_MARK, "").isBlank()) {
          Change.Write part =
              parsePart(requireObject(Json.parse(line, JsonElement.class), "the line"));
          previousPart = part;
          return part;
        }
      } catch (CharacterCodingException invalid) {
        throw new ConfigException(
            file
                + ":"
                + lineNumber
                + ": not valid UTF-8; write such bytes as {\"base64\": \"...\"}",
            invalid);
      } catch (IllegalArgumentException | CommandException invalid) {
        throw new ConfigException(file + ":" + lineNumber + ": " + invalid.getMessage(), invalid);
      }
    }
    if (expectsContinuation) {
      throw new ConfigException(
          file
              + ":"
              + lineNumber
              + ": the file ends within a hash or another collection, whose last line has more: true");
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
    boolean isContinuation = kind.equals("hpatch") || kind.equals("cpatch");
    checkInput(
        !expectsContinuation || isContinuation,
        "expected an hpatch or a cpatch, because the previous line has more: true");
    boolean hasType = kind.equals("collection") || kind.equals("cpatch");
    checkInput(hasType || !json.has("type"), "only the kinds collection and cpatch have a type");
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
    checkInput(
        hasType || isContinuation || kind.equals("hash"),
        "kind must be set, hash, hpatch, collection or cpatch");
    CollectionType type = hasType ? parseType(json.get("type")) : HashType.INSTANCE;
    checkInput(!json.has("value"), "a " + type.getName() + " has no value");
    checkInput(
        !json.has("removed") || json.get("removed").equals(new JsonArray()),
        "removed must be empty");
    if (isContinuation) {
      String subject = hasType ? "a cpatch" : "an hpatch";
      checkInput(
          previousPart instanceof Change.ElementWrite previous
              && previous.type().equals(type.getName())
              && Arrays.equals(key, previous.key())
              && json.get("key").equals(json.get("base")),
          subject + " must continue the " + type.getName() + " of the previous line");
      long previousExpiryTime = requireNonNull(previousPart).expiryTime();
      checkInput(
          expiryTime == previousExpiryTime,
          subject + " must have the expiry of its " + type.getName() + ", " + previousExpiryTime);
    }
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
            type.parseElement(
                new HashField(
                    checkLength(name, "a field's name", type.getMaxNameBytes()),
                    parseBytes(
                        field.getValue(), "a field's value", RecordLimits.MAX_VALUE_BYTES))));
      }
    }
    checkInput(isContinuation || !fields.isEmpty(), "a " + type.getName() + " needs a field");
    byte[] baseKey = isContinuation ? key : null;
    return hasType
        ? new Change.CollectionWrite(key, 0, expiryTime, baseKey, type.getName(), fields, List.of())
        : new Change.HashWrite(key, 0, expiryTime, baseKey, fields, List.of());
  }

  private static CollectionType parseType(@Nullable JsonElement json) {
    CollectionType type =
        json instanceof JsonPrimitive name
            ? ValueTypes.findCollectionType(name.getAsString())
            : null;
    if (type == null) {
      throw new IllegalArgumentException("type is " + json + ", which is no collection type");
    }
    return type;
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
