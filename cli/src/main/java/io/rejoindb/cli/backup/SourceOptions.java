package io.rejoindb.cli.backup;

import io.rejoindb.backup.valkey.ValkeySource;
import io.rejoindb.backup.valkey.ValkeyUrl;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.TextFiles;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The running Valkey or Redis from which {@code import} takes snapshots. */
final class SourceOptions {
  @Option(
      names = "--source",
      paramLabel = "URL",
      description =
          "Instead of files, import a running server or its whole cluster: valkey://[USER@]HOST[:PORT], or valkeys:// for TLS.")
  @Nullable String urlText;

  @Option(
      names = "--source-password-file",
      paramLabel = "FILE",
      description = "A file with the password of the source.")
  @Nullable Path passwordFile;

  @Option(
      names = "--source-ca",
      paramLabel = "FILE",
      description = "The PEM certificates to trust for a valkeys:// source (default: the JDK's).")
  @Nullable Path trustedCertificatesFile;

  /** Returns null without {@code --source}. */
  @Nullable ValkeySource createSource(Consumer<String> progress) {
    ValkeyUrl url = urlText == null ? null : ValkeyUrl.parse(urlText);
    if (trustedCertificatesFile != null && (url == null || !url.usesTls())) {
      throw new ConfigException("--source-ca needs --source valkeys://HOST");
    }
    if (url == null) {
      if (passwordFile != null) {
        throw new ConfigException("--source-password-file needs --source");
      }
      return null;
    }
    if (url.user() != null && passwordFile == null) {
      throw new ConfigException("--source names a user, which needs --source-password-file");
    }
    String password = passwordFile == null ? null : TextFiles.readSecretText(passwordFile).strip();
    return new ValkeySource(url, password, trustedCertificatesFile, progress);
  }
}
