package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.platform.memory.MemoryBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A limit rolls back the whole transaction or script, in each form that those have. */
class LimitRollbackTest {
  private final SteppedReplica replica = new SteppedReplica();

  enum Form {
    MULTI,
    ROUTER_EXEC,
    ROUTER_EXEC_WITH_TOKEN,
    TOKEN_IN_MULTI,
    TXN_IN_MULTI,
    SCRIPT,
    SCRIPT_IN_MULTI
  }

  enum Limit {
    READ_BYTES("reads more than", "DUMP {t}large", 40),
    VALUE_LENGTH("exceeds maximum allowed size", "SETRANGE {t}large 9000000 x", 1),
    BIT_OFFSET("bit offset", "SETBIT {t}bits 100000000 1", 1),
    WRITTEN_BYTES("writes more than", "COPY {t}large {t}copy#", 4),
    COMPARED_STRINGS("product of the lengths", "LCS {t}large {t}large", 1),
    GROUP_NAME("consumer name", "XGROUP CREATE {t}stream " + "g".repeat(20_000) + " $ MKSTREAM", 1),
    MESSAGE("the message has", "SPUBLISH {t}channel " + "m".repeat(8 << 20) + "m", 1),
    SAMPLE_SIZE("out of range", "SRANDMEMBER {t}set -2000000", 1);

    private final String errorText;
    private final String command;
    private final int repeatCount;

    Limit(String errorText, String command, int repeatCount) {
      this.errorText = errorText;
      this.command = command;
      this.repeatCount = repeatCount;
    }

    /** Returns commands that together exceed the limit, with an index in place of each '#'. */
    List<String> listCommands() {
      return IntStream.range(0, repeatCount)
          .mapToObj(index -> command.replace("#", Integer.toString(index)))
          .toList();
    }
  }

  static Stream<Arguments> listCases() {
    return Stream.of(Form.values())
        .flatMap(form -> Stream.of(Limit.values()).map(limit -> Arguments.of(form, limit)));
  }

  @BeforeEach
  void createRecords() {
    replica.call("SETRANGE {t}large " + ((7 << 20) - 1) + " x");
    replica.call("RPUSH {t}queue first second");
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void limitLeavesNoEffect(Form form, Limit limit) {
    String reply = execute(form, limit.listCommands());

    assertThat(reply).matches("(ERR|TXNABORT) .*").contains(limit.errorText);
    assertThat(replica.call("LRANGE {t}queue 0 -1")).isEqualTo("[first second]");
    assertThat(replica.call("DBSIZE")).isEqualTo("2");
  }

  @Test
  void errorOfACommandLeavesTheOtherEffects() {
    assertThat(execute(Form.MULTI, List.of("HLEN {t}large"))).matches("\\[first WRONGTYPE .* 1]");
  }

  @Test
  void batchEndsBeforeACommandWhoseLimitEarlierCommandsHaveUsed() {
    replica.call("SETRANGE {t}small 399999 x");
    replica.call("SETRANGE {t}medium " + ((6 << 20) - 200_000) + " x");
    String copies =
        "RJ.ONCE {t} token RJ.TXN {t}"
            + formatSteps(
                List.of("COPY {t}large {t}a", "COPY {t}large {t}b", "COPY {t}medium {t}c"));

    assertThat(replica.call("RJ.BATCH {t}" + formatSteps(List.of("COPY {t}small {t}d", copies))))
        .isEqualTo("[1]");
    assertThat(replica.call("RJ.BATCH {t}" + formatSteps(List.of(copies))))
        .isEqualTo("[[1 [1 1 1]]]");
  }

  /** Executes {@code commands} between a pop from the queue and its deletion. */
  private String execute(Form form, List<String> commands) {
    return switch (form) {
      case MULTI -> executeMulti(commands);
      case ROUTER_EXEC -> replica.call("RJ.EXEC {t}" + formatSteps(addQueueCommands(commands)));
      case ROUTER_EXEC_WITH_TOKEN ->
          replica.call("RJ.ONCE {t} token RJ.EXEC {t}" + formatSteps(addQueueCommands(commands)));
      case TOKEN_IN_MULTI ->
          executeMulti(List.of("RJ.ONCE {t} token RJ.TXN {t}" + formatSteps(commands)));
      case TXN_IN_MULTI -> executeMulti(List.of("RJ.TXN {t}" + formatSteps(commands)));
      case SCRIPT -> replica.call(formatScript(addQueueCommands(commands)));
      case SCRIPT_IN_MULTI -> executeMulti(List.of(formatScript(commands)));
    };
  }

  private String executeMulti(List<String> commands) {
    SteppedConnection connection =
        new SteppedConnection(replica, new MemoryBudget(1L << 30))
            .sendTransaction(addQueueCommands(commands));
    replica.runUntilIdle();
    return connection.getReplies().getFirst();
  }

  private static List<String> addQueueCommands(List<String> commands) {
    List<String> all = new ArrayList<>(commands);
    all.addFirst("LPOP {t}queue");
    all.addLast("DEL {t}queue");
    return all;
  }

  private static String formatSteps(List<String> commands) {
    return commands.stream()
        .map(command -> " DO " + TestConnection.splitWords(command).length + " " + command)
        .collect(Collectors.joining());
  }

  /** The script passes each of {@code commands} to {@code redis.pcall}. */
  private static String formatScript(List<String> commands) {
    String source =
        "local i = 1 while ARGV[i] do local n = ARGV[i + 1] redis.pcall(unpack(ARGV, i + 2, i + 1 + n)) i = i + 2 + n end";
    return "EVAL " + source.replace(' ', '\t') + " 1 {t}" + formatSteps(commands);
  }
}
