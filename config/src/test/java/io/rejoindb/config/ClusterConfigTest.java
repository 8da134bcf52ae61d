package io.rejoindb.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.consensus.model.Timing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterConfigTest {
  private static final String MINIMAL =
      """
      [cluster]
      id = "37192772-60e5-4b65-a0f9-4dc16ae3c9a0"
      name = "orders"
      groups = 4
      """;

  @TempDir Path directory;

  @Test
  void appliesDefaults() throws IOException {
    ClusterConfig config = load(MINIMAL);

    assertThat(config.getLayout()).isEqualTo(new ClusterLayout("orders", 4, 5, 1));
    assertThat(config.getTiming()).isEqualTo(Timing.DEFAULT);
    assertThat(config.findAddressFile()).contains(directory.resolve("addresses"));
    assertThat(config.findTlsFiles()).isEmpty();
  }

  @Test
  void requiresAuthenticationBeyondLoopbackWhateverTheSetting() throws IOException {
    ClusterConfig config = load(MINIMAL + "[security]\nrequire_authentication = false\n");

    assertThat(config.isAuthenticationRequired(true)).isFalse();
    assertThat(config.isAuthenticationRequired(false)).isTrue();
  }

  @Test
  void readsAFileWithByteOrderMarkCrlfAndStraySpaces() throws IOException {
    ClusterConfig config = load("\uFEFF\r\n" + MINIMAL.replace("\n", " \t\r\n\r\n  "));

    assertThat(config.getLayout()).isEqualTo(new ClusterLayout("orders", 4, 5, 1));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          group_sise = 3               | unknown setting cluster.group_sise; the most similar is cluster.group_size
          election_timeout = "1s"      | the most similar is timing.election_timeout
          group_size = 4               | must be 3, 5 or 7, but is 4
          group_size = "5"             | expected an integer, but got "5"
          witnesses = 3                | expected 0 to 2, but got 3
          groups = 5                   | invalid TOML
          witnesses = one              | invalid TOML
          """)
  void namesTheLineAndTheCauseOfAnError(String line, String expectedCause) {
    assertThatThrownBy(() -> load(MINIMAL + line + "\n"))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("cluster.toml:5: ")
        .hasMessageContaining(expectedCause);
  }

  @Test
  void acceptsARemovedSetting() throws IOException {
    ClusterConfig config = load(MINIMAL + "[records]\nblock_cache_size = \"1GiB\"\n");

    assertThat(config.getLayout().groupCount()).isEqualTo(4);
  }

  @Test
  void rejectsADurationWithoutUnit() {
    assertThatThrownBy(() -> load(MINIMAL + "[timing]\nelection_timeout = \"300\"\n"))
        .hasMessageContaining(":6: timing.election_timeout: expected a duration");
  }

  @Test
  void rejectsATokenWindowShorterThanAFailover() {
    assertThatThrownBy(() -> load(MINIMAL + "[records]\ntoken_window = \"10ms\"\n"))
        .hasMessageContaining(":6: records.token_window: expected at least 10s, but got 10ms");
  }

  @Test
  void rejectsAFollowerLagThatWouldDelayEveryCommit() {
    assertThatThrownBy(() -> load(MINIMAL + "[leaders]\nmax_follower_lag = \"0MiB\"\n"))
        .hasMessageContaining(":6: leaders.max_follower_lag: expected at least 1MiB");
  }

  @Test
  void rejectsAHeartbeatThatCannotPreventElections() {
    assertThatThrownBy(() -> load(MINIMAL + "[timing]\nheartbeat_interval = \"1s\"\n"))
        .hasMessageContaining(":6: timing.heartbeat_interval")
        .hasMessageContaining("timing.election_timeout");
  }

  @Test
  void rejectsATruncatedClusterId() {
    assertThatThrownBy(() -> load(MINIMAL.replace("c9a0", "c9a")))
        .hasMessageContaining(":2: cluster.id: expected a UUID");
  }

  @Test
  void reportsAnUnknownFormatBeforeItsUnknownSettings() {
    assertThatThrownBy(() -> load("format = 2\nfuture = true\n" + MINIMAL))
        .hasMessageContaining(":1: format");
  }

  @Test
  void namesAMissingSetting() {
    assertThatThrownBy(() -> load(MINIMAL.replace("groups = 4", "")))
        .hasMessageContaining("cluster.groups is missing");
  }

  @Test
  void documentsEverySettingWithItsDefault() throws IOException {
    String manual =
        Files.readString(Path.of(System.getProperty("rejoindb.root"), "docs", "configuration.md"));

    for (Setting<?> setting : Settings.getAll()) {
      Object defaultValue = setting.defaultValue();
      String expected =
          defaultValue == null ? "required" : "`" + Setting.formatValue(defaultValue) + "`";
      assertThat(manual).contains("| `" + setting.key() + "` | " + expected + " |");
    }
  }

  private ClusterConfig load(String text) throws IOException {
    return ClusterConfig.load(Files.writeString(directory.resolve("cluster.toml"), text));
  }
}
