package io.rejoindb.frontend.command;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.commands.spec.CommandFlag;
import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.commands.spec.CommandSpecs;
import io.rejoindb.commands.spec.Distribution;
import io.rejoindb.resp.CommandTraits;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The Java client's knowledge of commands agrees with the tables of a replica. */
class CommandTraitsTest {
  /** The local commands that leave their connection as it was. */
  private static final Set<String> STATELESS_COMMANDS =
      Set.of(
          "client|getname",
          "client|id",
          "client|info",
          "client|list",
          "client|unblock",
          "cluster",
          "command",
          "config",
          "echo",
          "function",
          "info",
          "ping",
          "pubsub",
          "rj.acceptloss",
          "rj.hotkeys",
          "rj.messages",
          "rj.watermark",
          "role",
          "script",
          "slowlog",
          "time",
          "wait",
          "waitaof");

  static Stream<CommandSpec> listDataCommands() {
    return CommandSpecs.getAll().stream()
        .filter(spec -> spec.isSupported() && !spec.hasFlag(CommandFlag.ROUTER_ONLY));
  }

  @ParameterizedTest
  @MethodSource("listDataCommands")
  void dataCommandHasTheTraitsOfItsSpecification(CommandSpec spec) {
    String arguments =
        switch (spec.getName()) {
          case "xread" -> " COUNT 1 STREAMS key 0";
          case "xreadgroup" -> " GROUP streams STREAMS NOACK streams key >";
          default -> " 1 1 1 1 1 1";
        };
    byte[][] words = encodeWords(spec.getName() + arguments);
    boolean mayBeRead = spec.hasFlag(CommandFlag.RUNS_SCRIPT) || spec.equals(CommandSpecs.TXN);

    if (spec.hasKeys()) {
      assertThat(CommandTraits.findFirstKey(words)).isSameAs(spec.findFirstKey(words));
    }
    assertThat(CommandTraits.spansGroup(words))
        .isEqualTo(!spec.hasKeys() && spec.getDistribution() != Distribution.INDEXES);
    assertThat(CommandTraits.isWrite(words)).isEqualTo(spec.isWrite() && !mayBeRead);
    assertThat(CommandTraits.isWritingScript(words[0]))
        .isEqualTo(spec.isWrite() && spec.hasFlag(CommandFlag.RUNS_SCRIPT));
    assertThat(CommandTraits.changesConnection(words)).isEqualTo(spec.equals(CommandSpecs.WATCH));
  }

  /** A read is resent without a token. */
  @Test
  void noWriteCanBeSentAsARead() {
    for (CommandSpec spec : CommandSpecs.getAll()) {
      if (spec.isSupported() && spec.isWrite() && !spec.equals(CommandSpecs.TXN)) {
        byte[][] words = encodeWords(spec.getName() + " key");
        assertThat(CommandTraits.isWrite(words) || CommandTraits.isWritingScript(words[0]))
            .as(spec.getName())
            .isTrue();
        assertThat(
                CommandTraits.isWritingTransaction(
                    encodeWords(
                        "RJ.TXN key IF key EXISTS DO 2 GET key do 2 " + spec.getName() + " key")))
            .as(spec.getName())
            .isTrue();
      }
    }
    assertThat(CommandTraits.isWritingTransaction(encodeWords("RJ.TXN key DO 2 GET key")))
        .isFalse();
  }

  @Test
  void everyLocalCommandIsStatelessOrKnownToChangeItsConnection() {
    assertThat(ReplicaCommands.TABLE.listNames())
        .filteredOn(name -> !CommandTraits.changesConnection(encodeWords(name.replace('|', ' '))))
        .allMatch(name ->
            STATELESS_COMMANDS.contains(name)
                || STATELESS_COMMANDS.contains(name.replaceFirst("\\|.*", "")));
  }

  private static byte[][] encodeWords(String command) {
    return Stream.of(command.split(" ", -1))
        .map(word -> word.getBytes(US_ASCII))
        .toArray(byte[][]::new);
  }
}
