package io.rejoindb.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.port.ServingSession;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class LeaderWarmUpTest {
  @Test
  void commitsWritesAndHandsOverWithoutCreatingFiles() throws Exception {
    ServingSession lastSession = LeaderWarmUp.run().orElseThrow();

    assertThat(lastSession.term().value()).as("after an election and a handover").isEqualTo(3);
    assertThat(lastSession.startIndex().value()).isGreaterThan(200);
    assertThat(Path.of("/store")).doesNotExist();
  }
}
