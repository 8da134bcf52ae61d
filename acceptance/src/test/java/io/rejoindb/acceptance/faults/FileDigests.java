package io.rejoindb.acceptance.faults;

import io.rejoindb.platform.disk.Directories;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;

/** Shows that a directory was not modified. */
final class FileDigests {
  private FileDigests() {}

  /**
   * Returns the SHA-256 and the modification time of everything in {@code directory}, by relative
   * path.
   */
  static Map<Path, String> computeDigests(Path directory) throws Exception {
    Map<Path, String> digests = new TreeMap<>();
    for (Path path : Directories.listTree(directory)) {
      byte[] content = Files.isDirectory(path) ? new byte[0] : Files.readAllBytes(path);
      String digest =
          HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(content));
      digests.put(directory.relativize(path), digest + " " + Files.getLastModifiedTime(path));
    }
    return digests;
  }
}
