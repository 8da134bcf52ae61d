package io.rejoindb.simulation.model;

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
  public static final ModelState EMPTY = new ModelState(new TreeMap<>(), Map.of(), 0, null);

  /** A linked list, newest first. A null {@code reply} marks a token as forgotten. */
  record TokenUse(
      String token,
      List<String> command,
      @Nullable ReplyPattern reply,
      @Nullable TokenUse previous) {}

  private final NavigableMap<String, ModelRecord> records;

  /** Includes deleted keys, so that {@code WATCH} notices a key that came and went. */
  private final Map<String, Variable> lastVersions;

  private final long versionCount;
  private final @Nullable TokenUse lastTokenUse;

  private ModelState(
      NavigableMap<String, ModelRecord> records,
      Map<String, Variable> lastVersions,
      long versionCount,
      @Nullable TokenUse lastTokenUse) {
    this.records = records;
    this.lastVersions = lastVersions;
    this.versionCount = versionCount;
    this.lastTokenUse = lastTokenUse;
  }

  /** Returns the start of {@code key} up to the end of its tag. */
  public static String getPartition(String key) {
    return key.substring(0, key.indexOf('}') + 1);
  }

  public List<String> listKeys() {
    return List.copyOf(records.keySet());
  }

  /** Returns the state without the keys that expire at or before {@code timeMillis}. */
  public ModelState expireKeys(long timeMillis) {
    return removeRecords(record -> record.isExpiredAt(timeMillis));
  }

  public ModelState forgetToken(String token) {
    return addTokenUse(token, List.of(), null);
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
      @Nullable Variable expiryTime) {
    Variable version =
        Variable.createVersion(new Variable.VersionOrigin(getPartition(key), versionCount));
    NavigableMap<String, ModelRecord> newRecords = new TreeMap<>(records);
    newRecords.put(key, new ModelRecord(string, fields, version, expiryTime));
    Map<String, Variable> newVersions = new HashMap<>(lastVersions);
    newVersions.put(key, version);
    return new ModelState(newRecords, newVersions, versionCount + 1, lastTokenUse);
  }

  ModelState removeRecords(Predicate<ModelRecord> isRemoved) {
    if (records.values().stream().noneMatch(isRemoved)) {
      return this;
    }
    NavigableMap<String, ModelRecord> newRecords = new TreeMap<>(records);
    newRecords.values().removeIf(isRemoved);
    return new ModelState(newRecords, lastVersions, versionCount, lastTokenUse);
  }

  @Nullable TokenUse findTokenUse(String token) {
    TokenUse use = lastTokenUse;
    while (use != null && !use.token.equals(token)) {
      use = use.previous;
    }
    return use;
  }

  ModelState addTokenUse(String token, List<String> command, @Nullable ReplyPattern reply) {
    return new ModelState(
        records, lastVersions, versionCount, new TokenUse(token, command, reply, lastTokenUse));
  }
}
