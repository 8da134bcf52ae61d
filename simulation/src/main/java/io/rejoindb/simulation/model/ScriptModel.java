package io.rejoindb.simulation.model;

import java.util.ArrayList;
import java.util.List;

/**
 * The workload's one script, {@code EVAL source 1 partition ending loopCount [count word...]...}.
 * It runs its commands on keys that it has not declared, computes for a while, and then ends.
 */
public final class ScriptModel {
  private static final String SOURCE =
      """
      local replies, index = {}, 3
      while ARGV[index] do
        replies[#replies + 1] = redis.call(unpack(ARGV, index + 1, index + ARGV[index]))
        index = index + 1 + ARGV[index]
      end
      for i = 1, ARGV[2] do end
      if ARGV[1] == 'ERROR' then error('failed') end
      if ARGV[1] == 'LIMIT' then pcall(string.rep, 'x', 2^30) end
      return replies
      """;
  private static final int ENDING_INDEX = 4;

  /** How the script ends. */
  public enum Ending {
    RESULT,
    /** It raises an error, and keeps its effects. */
    ERROR,
    /** It exceeds a limit, and neither it nor its transaction has an effect. */
    LIMIT
  }

  private ScriptModel() {}

  public static List<String> createCommand(
      String partition, Ending ending, int loopCount, List<List<String>> commands) {
    List<String> words =
        new ArrayList<>(
            List.of("EVAL", SOURCE, "1", partition, ending.name(), Integer.toString(loopCount)));
    for (List<String> command : commands) {
      words.add(Integer.toString(command.size()));
      words.addAll(command);
    }
    return words;
  }

  /** Returns the first key of any command that has one. */
  public static String getFirstKey(List<String> words) {
    return words.get(words.getFirst().equalsIgnoreCase("EVAL") ? 3 : 1);
  }

  static ReplyPattern executeScript(ModelExecution model, List<String> words) {
    List<ReplyPattern> replies = new ArrayList<>();
    for (int index = ENDING_INDEX + 2; index < words.size(); ) {
      int endIndex = index + 1 + Integer.parseInt(words.get(index));
      replies.add(model.executeCommand(words.subList(index + 1, endIndex)));
      if (replies.getLast() instanceof ReplyPattern.ErrorCode) {
        return replies.getLast();
      }
      index = endIndex;
    }
    return switch (Ending.valueOf(words.get(ENDING_INDEX))) {
      case RESULT -> new ReplyPattern.Elements(replies);
      case ERROR -> new ReplyPattern.ErrorCode("ERR");
      case LIMIT -> throw model.exceedLimit();
    };
  }
}
