package io.rejoindb.simulation.model;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Executes the commands of one request, all at one time. */
public final class ModelExecution {
  final boolean hasMoves;
  private final long clockMillis;
  private final long minTimeMillis;
  private ModelState state;
  private boolean hasExceededLimit;

  /**
   * Starts at {@code state}.
   *
   * @param clockMillis the time by which keys have expired
   * @param minTimeMillis the earliest time at which a time to live may start
   * @param hasMoves whether the group has an unfinished move
   */
  public ModelExecution(ModelState state, long clockMillis, long minTimeMillis, boolean hasMoves) {
    this.hasMoves = hasMoves;
    this.state = state;
    this.clockMillis = clockMillis;
    this.minTimeMillis = minTimeMillis;
  }

  /**
   * Returns the state after the commands so far, which is the initial object if none had an effect.
   */
  public ModelState getState() {
    return state;
  }

  /** Executes a {@code MULTI}. A limit undoes all of it, and is its only reply. */
  public ReplyPattern executeTransaction(List<List<String>> commands) {
    ModelState initialState = state;
    List<ReplyPattern> replies = new ArrayList<>();
    hasExceededLimit = false;
    for (List<String> command : commands) {
      replies.add(executeCommand(command));
      if (hasExceededLimit) {
        state = initialState;
        return replies.getLast();
      }
    }
    return new ReplyPattern.Elements(replies);
  }

  /** Returns the error to throw for a limit. */
  ModelError exceedLimit() {
    hasExceededLimit = true;
    return new ModelError("ERR");
  }

  /** Executes a command, which has no effect if it fails. */
  public ReplyPattern executeCommand(List<String> words) {
    ModelState initialState = state;
    try {
      String name = words.getFirst().toUpperCase(Locale.ROOT);
      if (name.startsWith("RJ.")) {
        return RecordModel.executeCommand(this, name, words);
      }
      if (name.equals("EVAL")) {
        return ScriptModel.executeScript(this, words);
      }
      if (KeyModel.NAMES.contains(name)) {
        return KeyModel.executeCommand(this, name, words);
      }
      if (StreamModel.NAMES.contains(name)) {
        return StreamModel.executeCommand(this, name, words);
      }
      if (CollectionModel.NAMES.contains(name)) {
        return CollectionModel.executeCommand(this, name, words);
      }
      return name.startsWith("H")
          ? HashModel.executeCommand(this, name, words)
          : StringModel.executeCommand(this, name, words);
    } catch (ModelError error) {
      state = initialState;
      return new ReplyPattern.ErrorCode(requireNonNull(error.getMessage()));
    }
  }

  void setState(ModelState newState) {
    state = newState;
  }

  Variable createExpiryTime(long timeToLiveMillis) {
    return Variable.createAtLeast(minTimeMillis + timeToLiveMillis);
  }

  @Nullable ModelRecord findRecord(String key) {
    return state.getRecords().get(key);
  }

  /** Like {@link #findRecord(String)}, but fails if the record has another type. */
  @Nullable ModelRecord findRecord(String key, boolean isString) {
    ModelRecord record = findRecord(key);
    if (record != null && (record.collection() != null || (record.string() != null) != isString)) {
      throw new ModelError("WRONGTYPE");
    }
    return record;
  }

  @Nullable Variable findExpiryTime(String key) {
    ModelRecord record = findRecord(key);
    return record == null ? null : record.expiryTime();
  }

  void putRecord(
      String key,
      @Nullable String string,
      Map<String, String> fields,
      @Nullable Variable expiryTime) {
    putRecord(key, string, fields, null, expiryTime);
  }

  void putRecord(
      String key,
      @Nullable String string,
      Map<String, String> fields,
      @Nullable ModelCollection collection,
      @Nullable Variable expiryTime) {
    if (expiryTime != null && expiryTime.isBoundToAtMost(clockMillis)) {
      deleteRecord(key);
    } else {
      state = state.putRecord(key, string, fields, collection, expiryTime);
    }
  }

  boolean deleteRecord(String key) {
    ModelRecord record = findRecord(key);
    if (record != null) {
      state = state.removeRecords(other -> other.version().equals(record.version()));
    }
    return record != null;
  }

  /** Adds {@code increment} to a decimal {@code value}, which counts as 0 if it is null. */
  static long addToInteger(@Nullable String value, String increment) {
    if (value != null && !(value.length() <= 18 && value.chars().allMatch(Character::isDigit))) {
      throw new ModelError("ERR");
    }
    return (value == null ? 0 : Long.parseLong(value)) + Long.parseLong(increment);
  }
}
