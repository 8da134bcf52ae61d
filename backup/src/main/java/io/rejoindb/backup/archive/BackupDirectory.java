package io.rejoindb.backup.archive;

import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The directory of a cluster's backups and archive.
 *
 * @param path names the root of {@code disk} in messages
 */
public record BackupDirectory(Disk disk, Path path) {
  /** Returns the matching names in ascending order, or none if {@code directory} is missing. */
  public List<String> listNames(String directory, String namePattern) throws IOException {
    try {
      return disk.list(directory).stream()
          .filter(Pattern.compile(namePattern).asMatchPredicate())
          .toList();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  /** Creates or replaces the content of {@code file}, and syncs it, but not its name. */
  public void writeFile(String file, byte[] content) throws IOException {
    try (DiskFile output = disk.open(file, Disk.OpenMode.WRITE)) {
      output.truncate(0);
      output.write(ByteBuffer.wrap(content), 0);
      output.sync();
    }
  }

  /** Creates {@code directory} with its parents, and syncs their names. */
  void createDirectories(String directory) throws IOException {
    String parent = Disk.ROOT;
    for (String name : directory.split("/", -1)) {
      disk.createDirectory(Disk.join(parent, name));
      disk.syncDirectory(parent);
      parent = Disk.join(parent, name);
    }
  }
}
