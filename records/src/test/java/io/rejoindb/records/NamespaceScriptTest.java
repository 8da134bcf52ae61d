package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.GroupFormat;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class NamespaceScriptTest {
  private static final String SCRIPT = "return(redis.pcall(unpack(ARGV)))";

  @Test
  void scriptSeesNoStoredKeyInAnyReplyOrError() {
    MemoryGroup group = new MemoryGroup(GroupFormat.LATEST);
    Set<String> commandsWithKeyInReply = new HashSet<>();
    for (var templates :
        List.of(CommandGenerator.STREAM_TEMPLATES, CommandGenerator.listAllTemplates())) {
      CommandGenerator generator = new CommandGenerator(1).selectTemplates(templates);
      for (int count = 0; count < 3000; count++) {
        String command = generator.drawCommand();
        String reply = group.call("RJ.EVAL " + SCRIPT + " {shop}:0:0 " + command);
        assertThat(reply).as(command).doesNotContain("{shop}");
        if (reply.contains("{t}")) {
          commandsWithKeyInReply.add(command.split(" ", 2)[0]);
        }
      }
      group.call("FLUSHALL");
    }
    assertThat(commandsWithKeyInReply).contains("XREAD", "XREADGROUP", "XPENDING");
  }
}
