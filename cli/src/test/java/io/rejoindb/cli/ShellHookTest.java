package io.rejoindb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.admin.status.MemberState;
import io.rejoindb.admin.status.MemberStatus;
import io.rejoindb.cli.operations.ShellHook;
import io.rejoindb.consensus.model.MemberName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShellHookTest {
  @Test
  void killsTheChildrenOfAHookThatTimesOut(@TempDir Path directory) throws IOException {
    Path pidFile = directory.resolve("pid");
    var hook =
        new ShellHook(
            "sleep 60 & echo $! > '" + pidFile + "'; wait", _ -> true, Duration.ofSeconds(3));
    var member =
        new MemberStatus(
            new MemberName("orders-0-0"),
            null,
            null,
            MemberState.FOLLOWER,
            null,
            "",
            false,
            false,
            null,
            null,
            null,
            null,
            null,
            null);

    assertThatThrownBy(() -> hook.restart(member)).hasMessageContaining("did not exit");

    ProcessHandle.of(Long.parseLong(Files.readString(pidFile).strip()))
        .ifPresent(child -> assertThat(child.onExit()).succeedsWithin(Duration.ofSeconds(20)));
  }
}
