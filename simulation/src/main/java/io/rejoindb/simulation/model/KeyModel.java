package io.rejoindb.simulation.model;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The commands on records of any type. */
final class KeyModel {
  static final Set<String> NAMES =
      Set.of(
          "WATCH",
          "KEYS",
          "FLUSHALL",
          "DEL",
          "EXISTS",
          "RENAME",
          "COPY",
          "PEXPIREAT",
          "PERSIST",
          "PEXPIRETIME");

  private KeyModel() {}

  static ReplyPattern executeCommand(ModelExecution model, String name, List<String> words) {
    Stream<String> keys = words.stream().skip(1);
    return switch (name) {
      case "WATCH" -> ReplyPattern.OK;
      case "KEYS" ->
          new ReplyPattern.Elements(
              model.getState().listKeys().stream().map(ReplyPattern::ofText).toList());
      case "FLUSHALL" -> {
        if (model.hasMoves) {
          throw new ModelError("NOTAPPLIED");
        }
        model.setState(model.getState().removeRecords(_ -> true));
        yield ReplyPattern.OK;
      }
      case "DEL" -> ReplyPattern.ofInteger(keys.filter(model::deleteRecord).count());
      case "EXISTS" ->
          ReplyPattern.ofInteger(keys.filter(key -> model.findRecord(key) != null).count());
      default -> {
        ModelRecord record = model.findRecord(words.get(1));
        if (record == null && name.equals("RENAME")) {
          throw new ModelError("ERR");
        }
        yield record == null
            ? ReplyPattern.ofInteger(name.equals("PEXPIRETIME") ? -2 : 0)
            : executeOnRecord(model, name, words, record);
      }
    };
  }

  /** The two keys of {@code RENAME} and {@code COPY} must differ. */
  private static ReplyPattern executeOnRecord(
      ModelExecution model, String name, List<String> words, ModelRecord record) {
    String key = words.get(1);
    Variable expiryTime = record.expiryTime();
    return switch (name) {
      case "PEXPIRETIME" -> expiryTime == null ? ReplyPattern.ofInteger(-1) : expiryTime;
      case "PEXPIREAT" ->
          putCopy(model, key, record, Variable.createBound(Long.parseLong(words.get(2))));
      case "PERSIST" ->
          expiryTime == null ? ReplyPattern.ofInteger(0) : putCopy(model, key, record, null);
      case "COPY" ->
          model.findRecord(words.get(2)) == null || words.contains("REPLACE")
              ? putCopy(model, words.get(2), record, expiryTime)
              : ReplyPattern.ofInteger(0);
      case "RENAME" -> {
        model.deleteRecord(key);
        putCopy(model, words.get(2), record, expiryTime);
        yield ReplyPattern.OK;
      }
      default -> throw new IllegalArgumentException("the model has no command " + name);
    };
  }

  private static ReplyPattern putCopy(
      ModelExecution model, String key, ModelRecord source, @Nullable Variable expiryTime) {
    model.putRecord(key, source.string(), source.fields(), source.collection(), expiryTime);
    return ReplyPattern.ofInteger(1);
  }
}
