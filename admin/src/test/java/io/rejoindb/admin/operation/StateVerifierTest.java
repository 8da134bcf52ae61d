package io.rejoindb.admin.operation;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.admin.FakeCluster;
import io.rejoindb.admin.FakeProcess;
import io.rejoindb.admin.Poller;
import io.rejoindb.admin.protocol.DigestReport;
import io.rejoindb.admin.protocol.Json;
import io.rejoindb.admin.protocol.SlotsReport;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogIndex;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StateVerifierTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"'', INCOMPLETE", "', \"files_verified\": true', IDENTICAL"})
  void equalDigestsSufficeOnlyWithVerifiedFiles(String field, StateVerifier.Verdict expected)
      throws IOException {
    FakeCluster cluster = FakeCluster.createHealthy(directory, 1);
    cluster.digestReport =
        Json.parse(
            "{\"state\": \"COMPUTED\", \"index\": 7, \"detail\": \"ab\", \"row_count\": 1"
                + field
                + "}",
            DigestReport.class);
    StateVerifier verifier =
        new StateVerifier(cluster.client, () -> FakeCluster.createPoller(Duration.ofSeconds(1)));

    assertThat(verifier.verifyGroup(new GroupId(0)).verdict()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"false, IDENTICAL", "true, INCOMPLETE"})
  void onlyANewGenerationDiscardsADigest(boolean opensGeneration, StateVerifier.Verdict expected)
      throws IOException {
    FakeCluster cluster = FakeCluster.createHealthy(directory, 1);
    cluster.digestReport = DigestReport.ofVerified(new LogIndex(7), "ab", 1);
    FakeProcess member = cluster.getProcess("orders-0-1");
    GenerationId current = member.generations.getLast();
    GenerationId other = new GenerationId(new UUID(1, 1));
    member.generations = List.of(other, current);
    Supplier<Poller> pollers =
        () -> {
          member.generations = opensGeneration ? List.of(current, other) : List.of(current);
          return FakeCluster.createPoller(Duration.ofSeconds(1));
        };

    StateVerifier verifier = new StateVerifier(cluster.client, pollers);

    assertThat(verifier.verifyGroup(new GroupId(0)).verdict()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"1, 0, IDENTICAL", "0, 1, IDENTICAL", "100, 0, INCOMPLETE", "0, 100, INCOMPLETE"})
  void oneLateStatusDiscardsNoDigest(
      int countBefore, int countAfter, StateVerifier.Verdict expected) throws IOException {
    FakeCluster cluster = FakeCluster.createHealthy(directory, 1);
    cluster.digestReport = DigestReport.ofVerified(new LogIndex(7), "ab", 1);
    FakeProcess member = cluster.getProcess("orders-0-1");
    member.lateStatusCount = countBefore;
    Supplier<Poller> pollers =
        () -> {
          member.lateStatusCount = countAfter;
          return FakeCluster.createPoller(Duration.ofSeconds(1));
        };

    StateVerifier verifier = new StateVerifier(cluster.client, pollers);

    assertThat(verifier.verifyGroup(new GroupId(0)).verdict()).isEqualTo(expected);
  }

  @Test
  void identicalReplicasDoNotSufficeWhileTheOwnersOfTheSlotsAreUnknown() throws IOException {
    FakeCluster cluster = FakeCluster.createHealthy(directory, 1);
    cluster.digestReport =
        Json.parse(
            "{\"state\": \"COMPUTED\", \"index\": 7, \"detail\": \"ab\", \"row_count\": 1, \"files_verified\": true}",
            DigestReport.class);
    StateVerifier verifier =
        new StateVerifier(cluster.client, () -> FakeCluster.createPoller(Duration.ofMillis(100)));
    assertThat(verifier.verifyCluster().isSuccessful()).isTrue();
    cluster.getProcess("orders-0-0").slots =
        new SlotsReport(new GroupId(0), false, SlotOwnership.createInitial(List.of()), List.of());

    StateVerifier.Result result = verifier.verifyCluster();

    assertThat(result.isIdentical()).isTrue();
    assertThat(result.isSuccessful()).isFalse();
  }
}
