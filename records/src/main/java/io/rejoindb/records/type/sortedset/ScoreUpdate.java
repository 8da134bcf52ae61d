package io.rejoindb.records.type.sortedset;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.handler.CommandHandlers;
import io.rejoindb.records.handler.ExtendedFloat;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.type.collection.CollectionEditor;
import io.rejoindb.resp.Reply;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/** One {@code ZADD} or {@code ZINCRBY}. */
final class ScoreUpdate {
  private static final Set<String> OPTIONS = Set.of("NX", "XX", "GT", "LT", "CH", "INCR");

  private final Set<String> options = new HashSet<>();
  private int addedCount;
  private int changedCount;

  private ScoreUpdate() {}

  static void addHandlers(CommandHandlers handlers) {
    handlers
        .addWrite("zadd", (keyspace, arguments) -> new ScoreUpdate().execute(keyspace, arguments))
        .addWrite(
            "zincrby",
            (keyspace, arguments) -> {
              ScoreUpdate update = new ScoreUpdate();
              update.options.add("INCR");
              return update.execute(keyspace, arguments);
            });
  }

  private Reply execute(KeyspaceWriter keyspace, Arguments arguments) {
    int startIndex = parseOptions(arguments);
    double[] scores = new double[(arguments.getCount() - startIndex) / 2];
    Arrays.setAll(
        scores,
        index ->
            Scores.parseArgument(
                arguments.getBytes(startIndex + 2 * index), ExtendedFloat.FLOAT_ERROR));
    CollectionEditor sortedSet = SortedSetType.INSTANCE.openEditor(keyspace, arguments.getKey());
    Reply lastScore = Reply.NULL;
    for (int index = 0; index < scores.length; index++) {
      lastScore =
          updateMember(sortedSet, arguments.getBytes(startIndex + 2 * index + 1), scores[index]);
    }
    sortedSet.save();
    return options.contains("INCR")
        ? lastScore
        : Reply.integer(addedCount + (options.contains("CH") ? changedCount : 0));
  }

  /** Returns the index of the first score. */
  private int parseOptions(Arguments arguments) {
    int index = 2;
    for (; index < arguments.getCount() && OPTIONS.contains(arguments.getKeyword(index)); index++) {
      options.add(arguments.getKeyword(index));
    }
    int wordCount = arguments.getCount() - index;
    if (wordCount == 0 || wordCount % 2 != 0) {
      throw Arguments.createSyntaxError();
    }
    if (options.contains("NX") && options.contains("XX")) {
      throw new CommandException("ERR XX and NX options at the same time are not compatible");
    }
    if (options.size() > 1 && Stream.of("NX", "GT", "LT").filter(options::contains).count() > 1) {
      throw new CommandException(
          "ERR GT, LT, and/or NX options at the same time are not compatible");
    }
    if (options.contains("INCR") && wordCount > 2) {
      throw new CommandException("ERR INCR option supports a single increment-element pair");
    }
    return index;
  }

  /** Returns the new score, or nil if an option prevents the update. */
  private Reply updateMember(CollectionEditor sortedSet, byte[] member, double operand) {
    byte[] oldValue = sortedSet.findRow(member);
    if (options.contains(oldValue == null ? "XX" : "NX")) {
      return Reply.NULL;
    }
    if (oldValue == null) {
      sortedSet.putElement(member, Scores.encodeScore(operand));
      addedCount++;
      return Reply.float64(operand);
    }
    double oldScore = Scores.decodeScore(oldValue);
    double score = options.contains("INCR") ? oldScore + operand : operand;
    if (Double.isNaN(score)) {
      throw new CommandException("ERR resulting score is not a number (NaN)");
    }
    if ((options.contains("GT") && score <= oldScore)
        || (options.contains("LT") && score >= oldScore)) {
      return Reply.NULL;
    }
    if (score != oldScore) {
      sortedSet.putElement(member, Scores.encodeScore(score));
      changedCount++;
    }
    return Reply.float64(score);
  }
}
