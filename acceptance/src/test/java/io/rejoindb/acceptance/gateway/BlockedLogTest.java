package io.rejoindb.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.acceptance.fixture.ExternalPrograms;
import io.rejoindb.acceptance.fixture.RespConnection;
import io.rejoindb.config.AccessRole;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.Ports;
import io.rejoindb.config.TextFiles;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.resp.Reply;
import io.rejoindb.testbed.cluster.PortRange;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A gateway whose standard error is a full pipe. It needs no replica to check a password. */
class BlockedLogTest {
  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void gatewayReloadsPasswordsAndStops() throws Exception {
    ClusterConfig config =
        clusters
            .create(
                new ClusterLayout("orders", 1, 3, 0),
                0,
                Map.of("security.require_authentication", true))
            .getConfig();
    Path pipe = clusters.createDirectory().resolve("pipe");
    assertThat(ExternalPrograms.runProgram("mkfifo", pipe)).isTrue();
    clusters.closeLater(new RandomAccessFile(pipe.toFile(), "rw"));
    Address address =
        new Address(
            "127.0.0.1",
            clusters.closeLater(PortRange.reserve(Ports.PORTS_PER_PROCESS)).getBasePort());
    Process gateway =
        Cli.getLauncher()
            .startProcess(
                List.of("gateway", "--config=" + config.getFile(), "--listen=" + address),
                pipe.resolveSibling("output"),
                pipe);
    clusters.closeLater(gateway::destroyForcibly);
    String password = config.getSecrets().readPassword(AccessRole.APPLICATION);
    waitForAuthentication(address, password, true);
    // It fails once the pipe is full.
    assertThat(
            ExternalPrograms.runProgram(
                "dd", "if=/dev/zero", "of=" + pipe, "bs=1", "oflag=nonblock"))
        .isFalse();
    Path hashesFile = config.getSecrets().getPasswordHashesFile();
    String hashes = Files.readString(hashesFile);

    // The first reload logs a line, which cannot be written.
    TextFiles.replaceFile(
        hashesFile, hashes.replaceAll("application .*", ""), TextFiles.OWNER_ONLY);
    waitForAuthentication(address, password, false);
    TextFiles.replaceFile(hashesFile, hashes, TextFiles.OWNER_ONLY);
    waitForAuthentication(address, password, true);

    gateway.destroy();
    assertThat(gateway.waitFor()).isZero();
  }

  private static void waitForAuthentication(Address address, String password, boolean isAccepted) {
    Conditions.waitUntil(
        isAccepted ? "an accepted password" : "a rejected password",
        () -> {
          try (RespConnection connection = new RespConnection(address)) {
            return connection.call("AUTH", "application", password).equals(Reply.OK) == isAccepted;
          } catch (IOException _) {
            return false;
          }
        });
  }
}
