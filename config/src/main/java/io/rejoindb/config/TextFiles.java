package io.rejoindb.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.StringTokenizer;
import java.util.UUID;

/** Reads and durably writes the small UTF-8 files of a configuration directory. */
public final class TextFiles {
  public static final String OWNER_ONLY = "rw-------";
  public static final String WORLD_READABLE = "rw-r--r--";

  private static final int MAX_FILE_BYTES = 16 << 20;
  private static final String BYTE_ORDER_MARK = "\uFEFF";
  private static final String FIELD_SEPARATORS = " \t\u00A0";

  /** The whitespace-separated fields of one line, without its {@code #} comment. */
  public record Row(int lineNumber, List<String> fields) {}

  private TextFiles() {}

  /** Returns the text of {@code file} without a byte order mark. */
  public static String readText(Path file) {
    return readText(file, MAX_FILE_BYTES);
  }

  public static String readText(Path file, int maxByteCount) {
    try {
      if (Files.size(file) > maxByteCount) {
        throw new ConfigException(file + ": larger than the limit of " + maxByteCount + " bytes");
      }
      String text = Files.readString(file);
      return text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
    } catch (IOException e) {
      throw describeReadFailure(file, e);
    }
  }

  /** Like {@link #readText}, but refuses a file that every user of the machine can read. */
  public static String readSecretText(Path file) {
    try {
      if (Files.getPosixFilePermissions(file).contains(PosixFilePermission.OTHERS_READ)) {
        throw new ConfigException(
            file + ": holds a secret but is readable by all users; run: chmod 600 " + file);
      }
    } catch (IOException e) {
      throw describeReadFailure(file, e);
    }
    return readText(file);
  }

  /** Splits {@code text} into rows, omitting blank lines and comments. */
  public static List<Row> splitRows(String text) {
    List<Row> rows = new ArrayList<>();
    int lineNumber = 0;
    for (String line : text.lines().toList()) {
      lineNumber++;
      int commentIndex = line.indexOf('#');
      String content = commentIndex < 0 ? line : line.substring(0, commentIndex);
      List<String> fields = new ArrayList<>();
      for (var tokens = new StringTokenizer(content, FIELD_SEPARATORS); tokens.hasMoreTokens(); ) {
        fields.add(tokens.nextToken());
      }
      if (!fields.isEmpty()) {
        rows.add(new Row(lineNumber, fields));
      }
    }
    return rows;
  }

  /** Creates and fsyncs {@code file}, which must not exist. */
  public static void createFile(Path file, String text, String permissions) throws IOException {
    var attribute =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions));
    try (FileChannel channel = FileChannel.open(file, Set.of(CREATE_NEW, WRITE), attribute)) {
      ByteBuffer bytes = UTF_8.encode(text);
      while (bytes.hasRemaining()) {
        channel.write(bytes);
      }
      channel.force(true);
    }
  }

  /** Replaces {@code file} atomically and durably: a reader sees the old or the new text. */
  public static void replaceFile(Path file, String text, String permissions) throws IOException {
    Path temporaryFile = createTemporaryPath(file);
    try {
      createFile(temporaryFile, text, permissions);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    syncDirectory(file.toAbsolutePath().resolveSibling(""));
  }

  /** Throws unless {@link #replaceFile} can write its temporary file for {@code file}. */
  public static void checkReplaceable(Path file) throws IOException {
    Path temporaryFile = createTemporaryPath(file);
    try {
      createFile(temporaryFile, "\n", OWNER_ONLY);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  private static Path createTemporaryPath(Path file) {
    return file.resolveSibling("." + file.getFileName() + "." + UUID.randomUUID());
  }

  public static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, READ)) {
      channel.force(true);
    }
  }

  private static ConfigException describeReadFailure(Path file, IOException failure) {
    if (failure instanceof CharacterCodingException) {
      return new ConfigException(file + ": not valid UTF-8; save the file as UTF-8", failure);
    }
    String cause =
        switch (failure) {
          case NoSuchFileException _ -> "no such file";
          case AccessDeniedException _ -> "permission denied";
          default -> "cannot be read: " + failure.getMessage();
        };
    return new TemporaryConfigException(file + ": " + cause, failure);
  }
}
