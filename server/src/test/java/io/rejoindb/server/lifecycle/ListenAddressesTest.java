package io.rejoindb.server.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.config.AddressBook;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.ConfigCreator;
import io.rejoindb.config.TemporaryConfigException;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.server.ServerOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every host name resolves to 127.0.1.1. No address is dialed. */
class ListenAddressesTest {
  private static final InetAddress LOOPBACK_ALIAS = InetAddress.ofLiteral("127.0.1.1");

  @TempDir Path directory;
  private final CompletableFuture<List<InetAddress>> blockedLookup = new CompletableFuture<>();

  @Test
  void waitsWhileItsOwnNameResolvesToLoopbackAndAPeerIsRemote() {
    assertThatThrownBy(() -> resolveAddresses("db1", "192.0.2.2"))
        .isInstanceOf(TemporaryConfigException.class)
        .hasMessageContaining("resolves to the loopback address 127.0.1.1");
  }

  @ParameterizedTest
  @CsvSource({"db1, db2", "localhost, 192.0.2.2", "127.0.1.1, 192.0.2.2"})
  void listensOnLoopbackIfItIsExplicitOrAllPeersAreLocal(String ownHost, String peerHost)
      throws IOException {
    assertThat(resolveAddresses(ownHost, peerHost).host()).isEqualTo(LOOPBACK_ALIAS);
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void doesNotWaitForABlockedLookupOfAPeer() throws IOException {
    try {
      assertThat(resolveAddresses("db1", "blocked").host()).isEqualTo(LOOPBACK_ALIAS);
    } finally {
      blockedLookup.complete(List.of());
    }
  }

  private ListenAddresses resolveAddresses(String ownHost, String peerHost) throws IOException {
    ClusterConfig config =
        ConfigCreator.createCluster(directory, new ClusterLayout("t", 1, 3, 0), 7000);
    Path addressFile =
        Files.writeString(
            directory.resolve("test-addresses"),
            "t-0-0 %s:7000\nt-0-1 %s:7010\n".formatted(ownHost, peerHost));
    var options =
        new ServerOptions(
            MemberKind.DATA,
            config.getFile(),
            new MemberName("t-0-0"),
            directory,
            null,
            null,
            addressFile);
    return ListenAddresses.resolve(
        options,
        AddressBook.open(config, addressFile),
        host ->
            host.equals("blocked")
                ? blockedLookup.join()
                : List.of(
                    Character.isDigit(host.charAt(0))
                        ? InetAddress.ofLiteral(host)
                        : LOOPBACK_ALIAS));
  }
}
