package io.rejoindb.storage.log;

import io.rejoindb.platform.disk.Disk;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The name of a segment file.
 *
 * @param number increases with each segment of a log
 * @param salt random, and repeated in every batch header, so that neither the old contents of a
 *     recycled file nor a client's value can be mistaken for a batch
 */
record SegmentId(long number, long salt) {
  private static final Pattern FILE_NAME = Pattern.compile("(\\d{12,18})-([0-9a-f]{16})\\.log");

  /** Returns the id in {@code fileName}, or null if it does not name a segment. */
  static @Nullable SegmentId parseFileName(String fileName) {
    Matcher name = FILE_NAME.matcher(fileName);
    return name.matches()
        ? new SegmentId(Long.parseLong(name.group(1)), HexFormat.fromHexDigitsToLong(name.group(2)))
        : null;
  }

  String getPath(String directory) {
    String digits = Long.toString(number);
    String padding = "0".repeat(Math.max(0, 12 - digits.length()));
    return Disk.join(directory, padding + digits + "-" + HexFormat.of().toHexDigits(salt) + ".log");
  }
}
