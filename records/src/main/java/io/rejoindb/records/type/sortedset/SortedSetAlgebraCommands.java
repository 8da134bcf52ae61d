package io.rejoindb.records.type.sortedset;

import static java.util.Objects.requireNonNull;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.handler.CommandHandlers;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.type.collection.CollectionReader;
import io.rejoindb.records.type.collection.CollectionType;
import io.rejoindb.records.type.collection.SetOperation;
import io.rejoindb.records.type.set.SetType;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.feed.HashField;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleBinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The intersection, union and difference of sorted sets. A member of a set has the score 1. */
final class SortedSetAlgebraCommands {
  private enum Output {
    REPLY,
    RECORD,
    COUNT
  }

  private record Source(CollectionReader collection, double weight) {}

  private record ScoredMember(byte[] member, double score) {}

  private final KeyspaceReader keyspace;
  private final SetOperation operation;
  private final List<CollectionReader> collections = new ArrayList<>();
  private final double[] weights;
  private DoubleBinaryOperator aggregator = SortedSetAlgebraCommands::addScores;
  private boolean withScores;
  private long limit;

  private SortedSetAlgebraCommands(
      KeyspaceReader keyspace, Arguments arguments, SetOperation operation, Output output) {
    this.keyspace = keyspace;
    this.operation = operation;
    int countIndex = output == Output.RECORD ? 2 : 1;
    long keyCount = arguments.getLong(countIndex);
    if (keyCount < 1) {
      throw new CommandException(
          "ERR at least 1 input key is needed for '" + arguments.commandName() + "' command");
    }
    if (keyCount >= arguments.getCount() - countIndex) {
      throw Arguments.createSyntaxError();
    }
    for (byte[] key : arguments.getWordsFrom(countIndex + 1).subList(0, (int) keyCount)) {
      CollectionType type =
          SetType.INSTANCE.isTypeOf(keyspace.findRecord(key))
              ? SetType.INSTANCE
              : SortedSetType.INSTANCE;
      collections.add(type.openReader(keyspace, key));
    }
    weights = new double[collections.size()];
    Arrays.fill(weights, 1);
    parseOptions(arguments, countIndex + 1 + collections.size(), output);
  }

  static void addHandlers(CommandHandlers handlers) {
    addOperation(handlers, "zinter", SetOperation.INTERSECTION);
    addOperation(handlers, "zunion", SetOperation.UNION);
    addOperation(handlers, "zdiff", SetOperation.DIFFERENCE);
    handlers.addRead(
        "zintercard",
        (keyspace, arguments) -> {
          var command =
              new SortedSetAlgebraCommands(
                  keyspace, arguments, SetOperation.INTERSECTION, Output.COUNT);
          return Reply.integer(SetOperation.countIntersection(command.collections, command.limit));
        });
  }

  private static void addOperation(CommandHandlers handlers, String name, SetOperation operation) {
    handlers.addRead(
        name,
        (keyspace, arguments) ->
            new SortedSetAlgebraCommands(keyspace, arguments, operation, Output.REPLY)
                .createReply());
    handlers.addWrite(
        name + "store",
        (keyspace, arguments) -> {
          List<ScoredMember> result =
              new SortedSetAlgebraCommands(keyspace, arguments, operation, Output.RECORD)
                  .computeResult();
          SortedSetType.INSTANCE.storeElements(
              keyspace,
              arguments.getKey(),
              result.stream()
                  .map(each -> new HashField(each.member, Scores.encodeScore(each.score))));
          return Reply.integer(result.size());
        });
  }

  private void parseOptions(Arguments arguments, int startIndex, Output output) {
    boolean combinesScores = operation != SetOperation.DIFFERENCE && output != Output.COUNT;
    for (int index = startIndex; index < arguments.getCount(); index++) {
      String keyword = arguments.getKeyword(index);
      if (keyword.equals("WEIGHTS")
          && combinesScores
          && index + weights.length < arguments.getCount()) {
        for (int weightIndex = 0; weightIndex < weights.length; weightIndex++) {
          weights[weightIndex] =
              Scores.parseArgument(arguments.getBytes(++index), "ERR weight value is not a float");
        }
      } else if (keyword.equals("AGGREGATE") && combinesScores) {
        aggregator =
            switch (arguments.getKeyword(++index)) {
              case "SUM" -> SortedSetAlgebraCommands::addScores;
              case "MIN" -> (score, other) -> other < score ? other : score;
              case "MAX" -> (score, other) -> other > score ? other : score;
              default -> throw Arguments.createSyntaxError();
            };
      } else if (keyword.equals("WITHSCORES") && output == Output.REPLY) {
        withScores = true;
      } else if (keyword.equals("LIMIT") && output == Output.COUNT) {
        limit = arguments.getLong(++index, 0, "ERR LIMIT can't be negative");
      } else {
        throw Arguments.createSyntaxError();
      }
    }
  }

  private Reply createReply() {
    List<Reply> elements = new ArrayList<>();
    for (ScoredMember each : computeResult()) {
      elements.add(Reply.bulk(each.member));
      if (withScores) {
        elements.add(Reply.float64(each.score));
      }
    }
    return withScores ? new Reply.Pairs(elements) : Reply.array(elements);
  }

  /** Returns the members in the order of a sorted set. */
  private List<ScoredMember> computeResult() {
    // Rounding depends on the order of a sum, and Valkey starts with the smallest source.
    List<Source> sources =
        IntStream.range(0, operation == SetOperation.DIFFERENCE ? 1 : weights.length)
            .mapToObj(index -> new Source(collections.get(index), weights[index]))
            .sorted(Comparator.comparingLong(source -> source.collection.getElementCount()))
            .toList();
    return (operation == SetOperation.UNION ? computeUnion(sources) : scoreMembers(sources))
        .sorted(
            Comparator.comparingDouble(ScoredMember::score)
                .thenComparing(ScoredMember::member, Arrays::compareUnsigned))
        .toList();
  }

  /** Reads each source once, instead of looking each member up in all. */
  private Stream<ScoredMember> computeUnion(List<Source> sources) {
    Map<ByteBuffer, ScoredMember> members = new HashMap<>();
    for (Source source : sources) {
      source.collection.visitElements(element -> {
        double score = replaceNan(weighScore(source, element.value()));
        members.compute(
            ByteBuffer.wrap(element.name()),
            (_, earlier) -> {
              if (earlier == null) {
                SetOperation.countResultElement(keyspace, element.name());
                return new ScoredMember(element.name(), score);
              }
              // The map's key has the earlier copy of the member, which alone is counted.
              return new ScoredMember(
                  earlier.member, aggregator.applyAsDouble(earlier.score, score));
            });
        return true;
      });
    }
    return members.values().stream();
  }

  /** Every member of an intersection or a difference is in all of {@code sources}. */
  private Stream<ScoredMember> scoreMembers(List<Source> sources) {
    return operation.listNames(keyspace, collections).stream()
        .map(member -> {
          double score = 0;
          for (int index = 0; index < sources.size(); index++) {
            Source source = sources.get(index);
            double weighted = weighScore(source, requireNonNull(source.collection.findRow(member)));
            score = index == 0 ? replaceNan(weighted) : aggregator.applyAsDouble(score, weighted);
          }
          return new ScoredMember(member, score);
        });
  }

  /** The result is NaN for an infinity times 0. */
  private static double weighScore(Source source, byte[] value) {
    return Scores.normalizeZero(
        source.weight * (value.length == 0 ? 1 : Scores.decodeScore(value)));
  }

  private static double addScores(double score, double other) {
    return replaceNan(score + other);
  }

  private static double replaceNan(double score) {
    return Double.isNaN(score) ? 0 : score;
  }
}
