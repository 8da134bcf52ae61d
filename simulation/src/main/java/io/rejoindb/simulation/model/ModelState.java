package io.rejoindb.simulation.model;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.rejoindb.resp.HashSlots;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The records and tokens at one point of a history. Immutable. */
public final class ModelState {
  public static final ModelState EMPTY =
      new ModelState(new TreeMap<>(), Map.of(), Map.of(), Map.of());

  /**
   * Their slots are in the same order as their names, which is therefore the order of {@code KEYS}.
   */
  public static final List<String> PARTITIONS = List.of("{b}", "{c}", "{d}");

  /** A linked list, newest first. A null {@code reply} marks a token as forgotten. */
  public record TokenUse(
      String token,
      List<String> command,
      @Nullable ReplyPattern reply,
      @Nullable TokenUse previous) {}

  private final NavigableMap<String, ModelRecord> records;

  /** Includes deleted keys, so that {@code WATCH} notices a key that came and went. */
  private final Map<String, Variable> lastVersions;

  private final Map<String, Variable.VersionOrigin> lastOriginsByPartition;
  private final Map<String, TokenUse> lastTokenUsesByPartition;

  private ModelState(
      NavigableMap<String, ModelRecord> records,
      Map<String, Variable> lastVersions,
      Map<String, Variable.VersionOrigin> lastOriginsByPartition,
      Map<String, TokenUse> lastTokenUsesByPartition) {
    this.records = records;
    this.lastVersions = lastVersions;
    this.lastOriginsByPartition = lastOriginsByPartition;
    this.lastTokenUsesByPartition = lastTokenUsesByPartition;
  }

  /** Returns the start of {@code key} up to the end of its tag. */
  public static String getPartition(String key) {
    return key.substring(0, key.indexOf('}') + 1);
  }

  public static int computeSlot(String key) {
    return HashSlots.computeSlot(key.getBytes(ISO_8859_1));
  }

  public List<String> listKeys() {
    return List.copyOf(records.keySet());
  }

  /** Returns the state without the keys that expire at or before {@code timeMillis}. */
  public ModelState expireKeys(long timeMillis) {
    return removeRecords(record -> record.isExpiredAt(timeMillis));
  }

  public ModelState forgetToken(String partition, String token) {
    return addTokenUse(partition, token, List.of(), null);
  }

  /** Returns the uses of {@code token}, newest first. */
  public List<TokenUse> listTokenUses(String partition, String token) {
    List<TokenUse> uses = new ArrayList<>();
    for (TokenUse use = findTokenUse(partition, token); use != null; use = use.previous) {
      if (use.token.equals(token)) {
        uses.add(use);
      }
    }
    return uses;
  }

  public ModelState restoreToken(String partition, TokenUse use) {
    return addTokenUse(partition, use.token, use.command, use.reply);
  }

  /** Returns a state whose records and tokens of {@code partition} are those of {@code source}. */
  public ModelState replacePartition(String partition, ModelState source) {
    return new ModelState(
        replaceEntries(records, partition, source.records),
        replaceEntries(lastVersions, partition, source.lastVersions),
        replaceEntries(lastOriginsByPartition, partition, source.lastOriginsByPartition),
        replaceEntries(lastTokenUsesByPartition, partition, source.lastTokenUsesByPartition));
  }

  private static <V> NavigableMap<String, V> replaceEntries(
      Map<String, V> target, String prefix, Map<String, V> source) {
    NavigableMap<String, V> result = new TreeMap<>(target);
    result.keySet().removeIf(key -> key.startsWith(prefix));
    source.forEach((key, value) -> {
      if (key.startsWith(prefix)) {
        result.put(key, value);
      }
    });
    return result;
  }

  /** Returns whether {@code key} was written, deleted or expired after {@code earlier}. */
  public boolean hasChangedSince(ModelState earlier, String key) {
    return records.containsKey(key) != earlier.records.containsKey(key)
        || !Objects.equals(lastVersions.get(key), earlier.lastVersions.get(key));
  }

  NavigableMap<String, ModelRecord> getRecords() {
    return records;
  }

  ModelState putRecord(
      String key,
      @Nullable String string,
      Map<String, String> fields,
      @Nullable ModelCollection collection,
      @Nullable Variable expiryTime) {
    Map<String, Variable.VersionOrigin> newOrigins = new HashMap<>(lastOriginsByPartition);
    Variable version =
        Variable.createVersion(newOrigins.compute(getPartition(key), Variable.VersionOrigin::new));
    NavigableMap<String, ModelRecord> newRecords = new TreeMap<>(records);
    newRecords.put(key, new ModelRecord(string, fields, collection, version, expiryTime));
    Map<String, Variable> newVersions = new HashMap<>(lastVersions);
    newVersions.put(key, version);
    return new ModelState(newRecords, newVersions, newOrigins, lastTokenUsesByPartition);
  }

  ModelState removeRecords(Predicate<ModelRecord> isRemoved) {
    if (records.values().stream().noneMatch(isRemoved)) {
      return this;
    }
    NavigableMap<String, ModelRecord> newRecords = new TreeMap<>(records);
    newRecords.values().removeIf(isRemoved);
    return new ModelState(
        newRecords, lastVersions, lastOriginsByPartition, lastTokenUsesByPartition);
  }

  public @Nullable TokenUse findTokenUse(String partition, String token) {
    TokenUse use = lastTokenUsesByPartition.get(partition);
    while (use != null && !use.token.equals(token)) {
      use = use.previous;
    }
    return use;
  }

  ModelState addTokenUse(
      String partition, String token, List<String> command, @Nullable ReplyPattern reply) {
    Map<String, TokenUse> uses = new HashMap<>(lastTokenUsesByPartition);
    uses.put(partition, new TokenUse(token, command, reply, uses.get(partition)));
    return new ModelState(records, lastVersions, lastOriginsByPartition, uses);
  }
}
