package io.rejoindb.store.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.rejoindb.platform.disk.CorruptDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Checks {@code CURRENT}, which an open store never reads again and a checkpoint does not copy. */
public final class CurrentFileVerifier {
  private static final Pattern CONTENTS = Pattern.compile("MANIFEST-\\d+\n");

  private CurrentFileVerifier() {}

  /** Throws {@link CorruptDataException} unless the file names a manifest that exists. */
  public static void verifyFile(Path storeDirectory) throws IOException {
    String contents = readContents(storeDirectory);
    boolean isIntact =
        CONTENTS.matcher(contents).matches()
            && !Files.notExists(storeDirectory.resolve(contents.strip()));
    // RocksDB deletes a manifest after it has named the next one.
    if (!isIntact && contents.equals(readContents(storeDirectory))) {
      throw new CorruptDataException("record store: CURRENT is missing, or names no manifest");
    }
  }

  private static String readContents(Path storeDirectory) throws IOException {
    try {
      return Files.readString(storeDirectory.resolve("CURRENT"), ISO_8859_1);
    } catch (NoSuchFileException _) {
      return "";
    }
  }
}
