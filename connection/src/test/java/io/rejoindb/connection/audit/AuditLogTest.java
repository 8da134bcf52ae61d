package io.rejoindb.connection.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.rejoindb.config.AccessRole;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class AuditLogTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final List<String> lines = new ArrayList<>();
  private final AuditLog log =
      new AuditLog(event -> lines.add(event.detail()), channel.eventLoop());

  @Test
  void floodOfOneSubjectIsCountedAndHidesNoOther() {
    channel.freezeTime();
    for (int index = 0; index < 1_000; index++) {
      log.recordWrongPassword("user" + index, "host:" + index);
    }
    log.recordCommand("flushall", AccessRole.ADMINISTRATOR, true, "host:1");

    channel.advanceTimeBy(AuditLog.WINDOW_SECONDS, TimeUnit.SECONDS);
    channel.runScheduledPendingTasks();
    log.recordWrongPassword("user", "host:2");

    assertThat(lines)
        .hasSize(AuditLog.MAX_LINES_PER_WINDOW + 3)
        .endsWith(
            "FLUSHALL by administrator from host:1",
            "wrong password for an unknown user: 990 more times within 10 s",
            "wrong password for an unknown user from host:2");
  }
}
