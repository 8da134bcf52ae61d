package io.rejoindb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonParser;
import io.rejoindb.config.AddressFile;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.ConfigCreator;
import io.rejoindb.config.Ports;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.testbed.cluster.PortRange;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class RootCommandTest {
  private final StringWriter output = new StringWriter();
  private final StringWriter errorOutput = new StringWriter();

  @TempDir Path directory;

  static Set<String> listCommands() {
    return RootCommand.createCommandLine().getSubcommands().keySet();
  }

  @ParameterizedTest
  @MethodSource("listCommands")
  void everyCommandHasHelpAndIsInTheManual(String command) {
    assertThat(execute(command, "--help")).isZero();
    assertThat(output.toString()).startsWith("Usage: rejoindb " + command);
    assertThat(Path.of(System.getProperty("rejoindb.root"), "docs", "cli.md"))
        .content()
        .contains("`" + command);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          statsu                                               | Did you mean: rejoindb status
          status --config /nonexistent/cluster.toml            | cluster.toml: no such file
          status --config c --group x                          | expected an integer
          init --config c --timeout 5                          | expected a duration
          force-recover --config c --group 0                   | --accept-data-loss
          force-recover --config c --accept-data-loss=false    | requires --accept-data-loss
          export --config c --directory d --prefix m\uFFFDnchen | --prefix is not valid
          backup --config c --directory s3://backups/orders    | but got the URL
          restore --backup file:///backups --directory d       | but got the URL
          import --config c https://example.invalid/a.jsonl    | but got the URL
          drain --config c --parallel 0 db1                    | expected a positive integer
          replica --config c --name a --volume v --listen db1  | expected HOST:PORT
          """)
  void explainsABadCommandLineWithoutAStackTrace(String commandLine, String expectedMessage) {
    assertThat(execute(commandLine.split(" ", -1))).isEqualTo(2);
    assertThat(errorOutput.toString()).contains(expectedMessage).doesNotContain("\tat ");
    assertThat(output.toString()).isEmpty();
  }

  @Test
  void anArgumentNeverNamesAFileOfArguments() throws IOException {
    String prefix = "@" + Files.writeString(directory.resolve("user"), "order:");
    String[] arguments = {"export", "--config=c", "--directory=d", "--prefix", prefix};

    var result = RootCommand.createCommandLine(arguments).parseArgs(arguments).subcommand();

    assertThat(result.matchedOptionValue("--prefix", "")).isEqualTo(prefix);
  }

  @Test
  void namesAMissingPathWithoutAnExceptionClass() {
    String backup = directory.resolve("missing").toString();
    String target = directory.resolve("restored").toString();

    assertThat(execute("restore", "--backup", backup, "--directory", target)).isEqualTo(1);
    assertThat(errorOutput.toString())
        .isEqualToIgnoringNewLines("rejoindb: " + backup + ": no such file or directory");
  }

  @Test
  void namesALockedDirectoryWithoutAnExceptionClass() throws IOException {
    execute("config", "create", "--directory", directory.toString(), "--name=t", "--groups=1");
    String config = directory.resolve("cluster.toml").toString();

    try (LocalDisk _ = LocalDisk.lock(directory)) {
      assertThat(execute("backup", "--config", config, "--directory", directory.toString()))
          .isEqualTo(1);
    }
    assertThat(errorOutput.toString())
        .startsWith("rejoindb: volume " + directory + " is locked by");
  }

  @Test
  void configCreateNeverOverwritesAndPlacementPrintsAnAddressFile() throws IOException {
    String[] create = {
      "config",
      "create",
      "--directory",
      directory.toString(),
      "--name",
      "orders",
      "--groups",
      "2",
      "--json"
    };
    assertThat(execute(create)).isZero();
    assertThat(
            JsonParser.parseString(output.toString()).getAsJsonObject().getAsJsonArray("processes"))
        .hasSize(11);
    assertThat(execute(create)).isEqualTo(2);

    output.getBuffer().setLength(0);
    Path machineFile = Files.writeString(directory.resolve("machines"), "db1 a\ndb2 b\ndb3 c\n");
    assertThat(
            execute(
                "placement",
                "--config",
                directory.resolve("cluster.toml").toString(),
                "--machines",
                machineFile.toString()))
        .isZero();
    assertThat(
            AddressFile.readAddresses(
                Files.writeString(directory.resolve("placed"), output.toString())))
        .hasSize(11);
  }

  @ParameterizedTest
  @ValueSource(strings = {"[::1]", "::1"})
  void drainFindsTheMembersOfAnIpv6Host(String host) throws IOException {
    try (PortRange unusedPorts = PortRange.reserve(Ports.PORTS_PER_PROCESS)) {
      var addresses =
          Map.of(new MemberName("orders-0-0"), new Address("::1", unusedPorts.getBasePort()));
      ClusterConfig config =
          ConfigCreator.createCluster(
              directory, new ClusterLayout("orders", 1, 3, 0), addresses, Map.of());

      execute("drain", "--config", config.getFile().toString(), "--timeout", "1ms", host);
    }

    assertThat(errorOutput.toString()).contains("Moving the leaders of 1 group off " + host);
  }

  private int execute(String... arguments) {
    return RootCommand.createCommandLine(arguments)
        .setOut(new PrintWriter(output, true))
        .setErr(new PrintWriter(errorOutput, true))
        .execute(arguments);
  }
}
