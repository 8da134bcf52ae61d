package io.rejoindb.admin.operation;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.admin.FakeCluster;
import io.rejoindb.admin.protocol.RecentEvents;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class ReturnedNameTest {
  private static final MemberName INITIAL_NAME = new MemberName("orders-0-2");
  private static final MemberName INTERIM_NAME = new MemberName("orders-0-5");

  @Test
  void repeatsAReplacementThatReturnedASeatToItsInitialName(@TempDir Path directory)
      throws IOException {
    FakeCluster cluster = FakeCluster.createHealthy(directory, 2);
    ThrowingCallable command =
        () ->
            new MemberReplacer(cluster.client)
                .replaceMember(INTERIM_NAME, INITIAL_NAME, FakeCluster.createPoller(Duration.ZERO));

    cluster.events.add(createReplacementEvent("orders-0-21"));
    assertThatThrownBy(command).hasMessageContaining("nothing shows");

    cluster.events.add(createReplacementEvent("orders-0-2"));
    assertThatNoException().isThrownBy(command);
  }

  @Test
  @ExpectedToFail(
      value = "Without the leader's event, the state equals that before a run with swapped names",
      withExceptions = AssertionError.class)
  void repeatsAReplacementAfterItsLeaderHasRestarted(@TempDir Path directory) throws IOException {
    MemberReplacer replacer = new MemberReplacer(FakeCluster.createHealthy(directory, 2).client);

    assertThatNoException()
        .isThrownBy(() ->
            replacer.replaceMember(
                INTERIM_NAME, INITIAL_NAME, FakeCluster.createPoller(Duration.ZERO)));
  }

  private static RecentEvents.Event createReplacementEvent(String newName) {
    return new RecentEvents.Event(
        Instant.now(),
        new GroupId(0),
        "MEMBER_REPLACED",
        INTERIM_NAME,
        "an administrator replaced it; was orders-0-5 ABSENT vacant, becomes %s ABSENT vacant"
            .formatted(newName));
  }
}
