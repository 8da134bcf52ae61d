package io.rejoindb.backup.export;

import io.rejoindb.admin.protocol.Json;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.TextFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Describes the directory of an export.
 *
 * @param source identifies the exported state, so that a resumed export does not mix two
 * @param checksums the CRC-32C of each file by name; null until the export is complete
 */
record ExportManifest(
    int format, String source, RecordSelection selection, @Nullable Map<String, Long> checksums) {
  static final int FORMAT = 1;
  static final String FILE_NAME = "export.json";

  ExportManifest {
    if (format != FORMAT) {
      throw new IllegalArgumentException(
          "format is " + format + ", and this build reads only " + FORMAT);
    }
  }

  static ExportManifest read(Path directory) {
    Path file = directory.resolve(FILE_NAME);
    try {
      return Json.parse(TextFiles.readText(file), ExportManifest.class);
    } catch (IllegalArgumentException invalid) {
      throw new ConfigException(file + ": " + invalid.getMessage(), invalid);
    }
  }

  void write(Path directory) throws IOException {
    TextFiles.replaceFile(
        directory.resolve(FILE_NAME), Json.formatIndented(this) + "\n", TextFiles.OWNER_ONLY);
  }

  static long computeChecksum(Path file) throws IOException {
    try (CheckedInputStream input =
        new CheckedInputStream(Files.newInputStream(file), new CRC32C())) {
      input.transferTo(OutputStream.nullOutputStream());
      return input.getChecksum().getValue();
    }
  }
}
