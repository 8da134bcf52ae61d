package io.rejoindb.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.ExternalPrograms;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.TextFiles;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.PortRange;
import io.rejoindb.transport.TestCertificates;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Imports a running Valkey cluster of two primaries, which requires TLS and a password. */
class SourceImportTest {
  /** The first server sends its snapshot with a length, and the second with a delimiter. */
  private static final String SERVER =
      """
      exec valkey-server --port 0 --bind 127.0.0.1 --tls-port $((PORT + $1)) --unixsocket socket$1 \
        --tls-cert-file tls.crt --tls-key-file tls.key --tls-ca-cert-file ca.crt --tls-auth-clients no \
        --cluster-enabled yes --tls-cluster yes --cluster-port $((PORT + 2 + $1)) --cluster-config-file nodes$1 \
        --cluster-node-timeout 600000 --requirepass secret --save '' --logfile log$1 \
        --repl-diskless-sync $([ $1 = 1 ] && echo yes || echo no) --repl-diskless-sync-delay 0
      """;

  private static final String PREAMBLE =
      """
      set -e
      call() { valkey-cli -e --no-auth-warning -a secret -s "socket$@"; }
      """;

  /** The tag {b} is in slot 3300, and {a} in slot 15495. */
  private static final String SET_UP =
      """
      for index in 0 1; do
        until call $index PING 2>/dev/null; do sleep 0.05; done
        call $index CLUSTER ADDSLOTSRANGE $((index * 8192)) $((index * 8192 + 8191))
      done
      call 0 CLUSTER MEET 127.0.0.1 $((PORT + 1)) $((PORT + 3))
      for index in 0 1; do
        until call $index CLUSTER INFO | grep -q state:ok; do sleep 0.05; done
      done
      call 0 SET {b}order paid
      call 0 HSETEX {b}expiring EX 1000 FIELDS 1 field value
      call 0 CLUSTER SETSLOT 15495 IMPORTING $(call 1 CLUSTER MYID)
      printf 'ASKING\\nSET {a}stale copy\\n' | call 0
      call 0 CLUSTER SETSLOT 15495 STABLE
      call 1 EVAL "for i = 1, 30000 do redis.call('RPUSH', KEYS[1], redis.sha1hex(i)) end" 1 {a}list
      call 1 CLUSTER SETSLOT 15495 MIGRATING $(call 0 CLUSTER MYID)
      """;

  @RegisterExtension final Clusters clusters = new Clusters();

  private Path directory;
  private Path progressDirectory;
  private int port;
  private LocalCluster cluster;

  @Test
  void importsEveryPrimaryOrNothing() throws Exception {
    ExternalPrograms.requireOnPath("valkey-server");
    directory = clusters.createDirectory();
    progressDirectory = clusters.createDirectory();
    port = clusters.closeLater(PortRange.reserve(4)).getBasePort();
    TestCertificates.writeFiles(directory);
    TextFiles.createFile(directory.resolve("password"), "secret\r\n", TextFiles.OWNER_ONLY);
    for (String index : new String[] {"0", "1"}) {
      Process server = startScript("bash", "-c", SERVER, "server", index);
      clusters.closeLater(server::destroyForcibly);
    }
    runScript(SET_UP);
    cluster =
        clusters.start(
            clusters.create(new ClusterLayout("orders", 1, 3, 0), 0, Clusters.STABLE_LEADER));
    TextConnection client = clusters.closeLater(new TextConnection(cluster.startGateway()));
    String trust = "--source-ca=" + directory.resolve("ca.crt");
    String password = "--source-password-file=" + directory.resolve("password");

    assertThat(runImport(password).errorOutput()).contains("SSLHandshakeException");
    assertThat(runImport(trust).errorOutput()).contains("NOAUTH");
    assertThat(runImport(trust, password).errorOutput()).contains("is migrating");
    runScript("call 1 CLUSTER SETSLOT 15495 STABLE");
    assertThat(runImport(trust, password, "--dry-run").output())
        .contains("string 1", "list 1", "Omitted 1 stale", "{b}expiring");
    runScript("call 0 DEL {b}expiring");
    assertThat(client.call("DBSIZE")).isEqualTo("0");

    assertThat(runImport(trust, password).output()).contains("2 written");

    assertThat(client.sendPipeline("GET {b}order", "LLEN {a}list", "LINDEX {a}list 0"))
        .containsExactly("paid", "30000", "356a192b7913b04c54574d18c28d46e6395428ab");
    assertThat(progressDirectory).isEmptyDirectory();
  }

  private Cli.Result runImport(String... options) throws Exception {
    return Cli.run(
        Stream.concat(
                Stream.of(
                    "import",
                    "--config=" + cluster.getConfig().getFile(),
                    "--progress-directory=" + progressDirectory,
                    "--source=valkeys://127.0.0.1:" + port),
                Stream.of(options))
            .toArray());
  }

  private void runScript(String script) throws Exception {
    int exitCode = startScript("timeout", "120", "bash", "-c", PREAMBLE + script).waitFor();
    assertThat(exitCode).as(Files.readString(directory.resolve("output"))).isZero();
  }

  private Process startScript(String... command) throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(directory.resolve("output").toFile()));
    builder.environment().put("PORT", Integer.toString(port));
    return builder.start();
  }
}
