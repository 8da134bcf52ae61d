package io.rejoindb.admin.operation;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.admin.FakeCluster;
import io.rejoindb.admin.FakeProcess;
import io.rejoindb.admin.protocol.ProcessDiagnostics;
import io.rejoindb.admin.protocol.ProcessFault;
import io.rejoindb.admin.status.MemberStatus;
import io.rejoindb.config.ConfigException;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RollingRestartTest {
  private static final GroupId GROUP = new GroupId(0);

  @TempDir Path directory;
  private FakeCluster cluster;
  private final List<String> hookCalls = new CopyOnWriteArrayList<>();

  @BeforeEach
  void createCluster() throws IOException {
    cluster = FakeCluster.createHealthy(directory, 1);
  }

  @Test
  void restartsAStoppedMemberFirstThenFollowersThenTheLeaderThenTheWitness() {
    cluster.getProcess("orders-0-3").running = false;

    RollingRestart.Result result = runRestart(this::restartAndAdmit);

    assertThat(result.failures()).isEmpty();
    assertThat(hookCalls)
        .containsExactly(
            "orders-0-3",
            "orders-0-1",
            "orders-0-2",
            "orders-0-4",
            "orders-0-0",
            "orders-witness-0");
  }

  @Test
  void doesNotRestartAProcessWithAnInvalidFile() {
    var fault = new ProcessFault(ProcessFault.Kind.FAILED_RELOAD, "password-hashes:4");
    cluster.getProcess("orders-0-2").diagnostics =
        new ProcessDiagnostics("9", Map.of(), List.of(fault));

    RollingRestart.Result result = runRestart(this::restartAndAdmit);

    assertThat(hookCalls).containsExactly("orders-0-1");
    assertThat(result.failures()).singleElement().asString().contains("password-hashes:4");
  }

  @Test
  void stopsIfTheHookDidNotReplaceTheProcess() {
    RollingRestart.Result result = runRestart(_ -> {});

    assertThat(hookCalls).containsExactly("orders-0-1");
    assertThat(result.restarted()).isEmpty();
    assertThat(result.failures()).singleElement().asString().contains("orders-0-1: timed out");
  }

  @Test
  void stopsAndReportsItsProgressIfTheAddressFileBecomesInvalid() {
    cluster.onObserve =
        _ -> {
          if (hookCalls.size() == 2) {
            throw new ConfigException("addresses:3: expected NAME HOST:PORT");
          }
        };

    RollingRestart.Result result = runRestart(this::restartAndAdmit);

    assertThat(result.restarted()).containsExactly(new MemberName("orders-0-1"));
    assertThat(result.failures()).singleElement().asString().startsWith("orders-0-2: addresses:3");
  }

  @Test
  void doesNotTakeTheLastSpareVoterAfterAnUnrelatedFailure() {
    RollingRestart.Result result =
        runRestart(member -> {
          restartAndAdmit(member);
          cluster.getProcess("orders-0-4").running = false;
        });

    assertThat(hookCalls).containsExactly("orders-0-1");
    assertThat(result.failures()).singleElement().asString().contains("last spare voter");
  }

  @Test
  void pollsARestartingMemberMoreOftenThanTheVoters() {
    FakeProcess restarting = cluster.getProcess("orders-0-1");
    List<MemberName> observedNames = new CopyOnWriteArrayList<>();
    int pollCount = 10;
    RollingRestart.Hook hook =
        member -> {
          restarting.running = false;
          cluster.onObserve =
              name -> {
                observedNames.add(name);
                if (name.equals(restarting.name)
                    && Collections.frequency(observedNames, name) == pollCount) {
                  restartAndAdmit(member);
                }
              };
        };

    RollingRestart.Result result =
        new RollingRestart(cluster.client, hook, Duration.ofMinutes(1), _ -> {})
            .run(List.of(GROUP), member -> member.name().equals(restarting.name), 1);

    assertThat(result.restarted()).containsExactly(restarting.name);
    assertThat(Collections.frequency(observedNames, new MemberName("orders-0-0")))
        .isLessThan(pollCount);
  }

  @Test
  void passesTheHookTheAddressAtTheTimeOfTheRestart() {
    FakeProcess moving = cluster.getProcess("orders-0-4");
    Address newAddress = new Address("127.0.0.9", 7000);
    Map<MemberName, Address> hookAddresses = new HashMap<>();

    runRestart(member -> {
      hookAddresses.put(member.name(), member.listAddresses().getFirst());
      moving.address = newAddress;
      cluster.readAddresses().put(moving.name, newAddress);
      restartAndAdmit(member);
    });

    assertThat(hookAddresses).containsEntry(moving.name, newAddress);
  }

  private void restartAndAdmit(MemberStatus member) {
    cluster.getProcesses(GROUP).stream()
        .filter(process -> process.name.equals(member.name()))
        .forEach(FakeProcess::restart);
    cluster.admit(GROUP, member.name(), Role.VOTER);
  }

  /** The fake changes only within the hook, so the timeout cannot end a wait that would succeed. */
  private RollingRestart.Result runRestart(RollingRestart.Hook hook) {
    RollingRestart.Hook recordingHook =
        member -> {
          hookCalls.add(member.name().value());
          hook.restart(member);
        };
    return new RollingRestart(cluster.client, recordingHook, Duration.ofMillis(100), _ -> {})
        .run(List.of(GROUP), _ -> true, 4);
  }
}
