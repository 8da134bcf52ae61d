package io.rejoindb.platform.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the holder of a flock in /proc/locks, so that nothing is written to a locked volume. */
final class LockHolders {
  // For example: "3: FLOCK  ADVISORY  WRITE 4711 fd:01:1835012 0 EOF".
  private static final Pattern FLOCK_LINE =
      Pattern.compile("\\d+: FLOCK +\\w+ +WRITE +(\\d+) +(\\p{XDigit}+):(\\p{XDigit}+):(\\d+) ");

  private LockHolders() {}

  /** Describes the process that holds the lock on {@code directory}. */
  static String describeHolder(Path directory) throws IOException {
    long inode = (Long) Files.getAttribute(directory, "unix:ino");
    long device = (Long) Files.getAttribute(directory, "unix:dev");
    for (String line : Files.readAllLines(Path.of("/proc/locks"))) {
      Matcher lock = FLOCK_LINE.matcher(line);
      if (lock.lookingAt()
          && Long.parseUnsignedLong(lock.group(4)) == inode
          && encodeDevice(lock.group(2), lock.group(3)) == device) {
        return "process " + lock.group(1);
      }
    }
    return "a process in another container or on another machine";
  }

  /** The makedev(3) encoding of a hexadecimal major and minor number. */
  private static long encodeDevice(String majorHex, String minorHex) {
    long major = Long.parseLong(majorHex, 16);
    long minor = Long.parseLong(minorHex, 16);
    return ((major & 0xfff) << 8) | (minor & 0xff) | ((minor & ~0xffL) << 12);
  }
}
