package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.commands.channel.ChannelMessage;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.records.channel.MessageLog;
import java.util.List;
import org.junit.jupiter.api.Test;

class MessageLogTest {
  /** The buffer for ordinary messages is a thirty-second of the heap, and they fill it here. */
  @Test
  void largestMessagesEvictNoUnreadPredecessor() {
    MemoryGroup group = new MemoryGroup(GroupFormat.LATEST);
    MessageLog log = new MessageLog(() -> 0);
    log.startAt(0, group.openSnapshot());
    long ordinaryCount = Runtime.getRuntime().maxMemory() / 32 / (1 << 20) - 3;
    for (long index = 0; index < ordinaryCount + 3; index++) {
      int length = index < ordinaryCount ? 1_000_000 : ChannelMessage.MAX_PAYLOAD_BYTES;
      assertThat(group.call("PUBLISH channel " + "m".repeat(length))).isEqualTo("0");
      log.addEntries(List.copyOf(group.log));
      group.log.clear();
    }

    assertThat(log.readMessages(0, new byte[0], 1, () -> {})).isNotNull();
  }
}
