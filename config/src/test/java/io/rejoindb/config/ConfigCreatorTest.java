package io.rejoindb.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ConfigCreatorTest {
  private static final ClusterLayout LAYOUT = new ClusterLayout("orders", 2, 5, 1);

  @TempDir Path directory;
  private ClusterConfig config;
  private Secrets secrets;

  @BeforeEach
  void createCluster() throws IOException {
    config = ConfigCreator.createCluster(directory, LAYOUT, 7000);
    secrets = config.getSecrets();
  }

  @Test
  void givesEachProcessThreeLoopbackPorts() {
    assertThat(AddressBook.open(config, null).getAddresses())
        .hasSize(11)
        .containsEntry(new MemberName("orders-1-0"), new Address("127.0.0.1", 7015))
        .containsEntry(new MemberName("orders-witness-0"), new Address("127.0.0.1", 7030));
  }

  @Test
  void writesNothingIfAnyOfItsFilesExists() throws IOException {
    List<String> secret = secrets.readClusterSecrets();
    Files.delete(config.getFile());

    assertThatThrownBy(() -> ConfigCreator.createCluster(directory, LAYOUT, 7000))
        .hasMessageContaining("already exists");
    assertThat(config.getFile()).doesNotExist();
    assertThat(secrets.readClusterSecrets()).isEqualTo(secret);
  }

  @Test
  void restrictsSecretsToTheirOwner() throws IOException {
    try (Stream<Path> files = Files.list(secrets.directory())) {
      assertThat(files)
          .hasSize(5)
          .allSatisfy(file ->
              assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                  .isEqualTo("rw-------"));
    }
  }

  @Test
  void refusesASecretThatEveryUserCanRead() throws IOException {
    Files.setPosixFilePermissions(
        secrets.getPasswordFile(AccessRole.ADMINISTRATOR),
        PosixFilePermissions.fromString("rw-r--r--"));

    assertThatThrownBy(() -> secrets.readPassword(AccessRole.ADMINISTRATOR))
        .hasMessageContaining("chmod 600");
  }

  @ParameterizedTest
  @EnumSource
  void storesOnlyTheHashOfEachPasswordForTheServer(AccessRole role) {
    String password = secrets.readPassword(role);
    PasswordHashes hashes = secrets.readPasswordHashes();

    assertThat(secrets.directory().resolve("password-hashes")).content().doesNotContain(password);
    assertThat(hashes.authenticate(password.getBytes(UTF_8))).contains(role);
    assertThat(hashes.authenticate(role.getUserName(), password.getBytes(UTF_8))).contains(role);
    assertThat(hashes.authenticate("other", password.getBytes(UTF_8))).isEmpty();
    assertThat(hashes.authenticate(secrets.readClusterSecrets().getFirst().getBytes(UTF_8)))
        .isEmpty();
  }

  @Test
  void readsTheSameSecretAfterAnEditorSavedIt() throws IOException {
    List<String> expected = secrets.readClusterSecrets();
    Path file = secrets.directory().resolve("cluster.secret");
    Files.writeString(file, "\uFEFF" + Files.readString(file).strip() + " \r\n\r\n");

    assertThat(secrets.readClusterSecrets()).isEqualTo(expected);
  }

  @Test
  void keepsAMisplacedPasswordOutOfTheErrorMessage() throws IOException {
    Files.writeString(
        secrets.directory().resolve("password-hashes"), "application plain-password\n");

    assertThatThrownBy(secrets::readPasswordHashes)
        .hasMessageContaining(":1: ")
        .hasMessageNotContaining("plain-password");
  }

  @Test
  void reloadKeepsTheLastValidSecrets() throws IOException {
    LoadedSecrets loaded = new LoadedSecrets(secrets);
    PasswordHashes expectedHashes = secrets.readPasswordHashes();
    Path file = secrets.directory().resolve("cluster.secret");
    assertThat(loaded.reloadClusterSecrets()).isFalse();
    assertThat(loaded.reloadPasswordHashes()).isFalse();
    List<String> expected = List.of("a".repeat(32), "#".repeat(32));
    Files.writeString(file, String.join(" \r\n\r\n", expected));
    assertThat(loaded.reloadClusterSecrets()).isTrue();

    String joinedLine = "a".repeat(32) + "b".repeat(32);
    for (String text :
        List.of("", joinedLine, "a".repeat(32) + "\nshort", ("a".repeat(32) + "\n").repeat(3))) {
      Files.writeString(file, text);
      assertThatThrownBy(loaded::reloadClusterSecrets).hasMessageContaining("cluster.secret: ");
    }
    Files.writeString(secrets.directory().resolve("password-hashes"), "");
    assertThatThrownBy(loaded::reloadPasswordHashes).hasMessageContaining("has no USER");

    assertThat(loaded.getClusterSecrets()).isEqualTo(expected);
    assertThat(loaded.getPasswordHashes()).isEqualTo(expectedHashes);
  }

  @Test
  void startRefusesTwoJoinedSecrets() throws IOException {
    String oldSecret = secrets.readClusterSecrets().getFirst();
    String appendedLine = "0123456789abcdef".repeat(4) + "\n";
    Files.writeString(secrets.getClusterSecretFile(), oldSecret + appendedLine);

    assertThatThrownBy(() -> new LoadedSecrets(secrets)).hasMessageContaining("two joined secrets");
  }

  @Test
  @ExpectedToFail(
      value = "A hash is the plain SHA-256 of its password",
      withExceptions = AssertionError.class)
  void saltsPasswordHashes() {
    assertThat(PasswordHashes.formatLine(AccessRole.APPLICATION, "chosen"))
        .isNotEqualTo(PasswordHashes.formatLine(AccessRole.APPLICATION, "chosen"));
  }
}
