package io.rejoindb.backup.export;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonPrimitive;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.config.ConfigException;
import io.rejoindb.records.rdb.RdbInput;
import io.rejoindb.records.type.registry.RdbValueReader;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** A snapshot file of Valkey or Redis. */
public final class RdbFile {
  private static final int MAGIC_BYTES = 9;
  private static final Pattern MAGIC = Pattern.compile("REDIS(\\d{4})|VALKEY(\\d{3})");
  private static final int FIRST_CHECKSUMMED_VERSION = 5;

  /** A replica's transfer without a disk ends with this delimiter, which some tools keep. */
  private static final Pattern EMPTY_OR_DELIMITER = Pattern.compile("(\\p{XDigit}{40})?");

  private static final int MAX_TRAILING_BYTES = 41;
  private static final String APPEND_ONLY_REMEDY =
      "import a snapshot from SAVE or BGSAVE, or the running server with --source";

  private static final int SLOT_IMPORT = 243;
  private static final int SLOT_SIZES = 244;
  private static final int FUNCTIONS = 245;
  private static final int IDLE_TIME = 248;
  private static final int FREQUENCY = 249;
  private static final int PROPERTY = 250;
  private static final int TABLE_SIZES = 251;
  private static final int EXPIRY_MILLIS = 252;
  private static final int EXPIRY_SECONDS = 253;
  private static final int DATABASE = 254;
  private static final int END = 255;

  /** Takes the content of a file. */
  interface Visitor {
    /** {@code valueReader} must be called once. {@code expiryTime} is 0 if there is none. */
    void visitKey(
        long database, byte[] key, long expiryTime, Consumer<RdbValueReader.Sink> valueReader);

    void visitFunctionLibrary();

    /** Only a node of a cluster, from Valkey 8 or Redis 7.4 on, writes the sizes of its slots. */
    void visitSlotSizes();
  }

  private RdbFile() {}

  public static boolean isRdbFile(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      return false;
    }
    try (InputStream input = Files.newInputStream(file)) {
      return MAGIC.matcher(new String(input.readNBytes(MAGIC_BYTES), ISO_8859_1)).matches();
    }
  }

  /**
   * Returns the checksum of the content. Throws a {@link ConfigException} for a file that is
   * damaged or no complete snapshot, and for a value whose end cannot be found.
   */
  static long readFile(Path file, Visitor visitor) throws IOException {
    byte[] key = {};
    try (InputStream source = new BufferedInputStream(Files.newInputStream(file))) {
      RdbInput input = new RdbInput(source, _ -> {});
      int version =
          Integer.parseInt(
              new String(input.readBytes(MAGIC_BYTES), ISO_8859_1).replaceAll("\\D", ""));
      if (version > RdbValueReader.VALKEY_VERSION) {
        throw new ConfigException(
            "%s has RDB version %d, but the highest known one is %d"
                .formatted(file, version, RdbValueReader.VALKEY_VERSION));
      }
      long database = 0;
      long expiryTime = 0;
      for (int code = input.readByte(); code != END; code = input.readByte()) {
        switch (code) {
          case SLOT_SIZES -> {
            skipFields(3, input::readLength);
            visitor.visitSlotSizes();
          }
          case TABLE_SIZES -> skipFields(2, input::readLength);
          case IDLE_TIME -> skipFields(1, input::readLength);
          case FREQUENCY -> skipFields(1, input::readByte);
          case PROPERTY -> readProperty(file, input, visitor);
          case FUNCTIONS -> {
            skipFields(1, input::readString);
            visitor.visitFunctionLibrary();
          }
          case EXPIRY_MILLIS -> expiryTime = Math.max(1, input.readInteger(Long.BYTES));
          case EXPIRY_SECONDS -> expiryTime = Math.max(1, 1000 * input.readInteger(Integer.BYTES));
          case DATABASE -> database = input.readLength();
          default -> {
            if (code == SLOT_IMPORT && version == RdbValueReader.VALKEY_VERSION) {
              throw new ConfigException(
                  file + " was saved during CLUSTER MIGRATESLOTS; let that finish first");
            }
            int rdbType = code;
            key = input.readString();
            visitor.visitKey(
                database,
                key,
                expiryTime,
                sink -> new RdbValueReader(input, sink).readValue(rdbType, version));
            expiryTime = 0;
          }
        }
      }
      long checksum = input.getChecksum();
      // A server that computes no checksum stores 0.
      long storedChecksum = version < FIRST_CHECKSUMMED_VERSION ? 0 : input.readInteger(Long.BYTES);
      if (storedChecksum != 0 && storedChecksum != checksum) {
        throw new ConfigException(file + " is damaged: its checksum is wrong");
      }
      String trailingText = new String(source.readNBytes(MAX_TRAILING_BYTES), ISO_8859_1);
      if (!EMPTY_OR_DELIMITER.matcher(trailingText).matches()) {
        throw new ConfigException(
            "%s continues after its snapshot, as an append-only file does; %s"
                .formatted(file, APPEND_ONLY_REMEDY));
      }
      return checksum;
    } catch (CommandException failure) {
      throw new ConfigException(
          "%s is cut short or damaged, or has a module's data, at or after the key %s: %s"
              .formatted(file, quoteKey(key), failure.getMessage()),
          failure);
    }
  }

  private static void readProperty(Path file, RdbInput input, Visitor visitor) {
    String name = new String(input.readString(), ISO_8859_1);
    String value = new String(input.readString(), ISO_8859_1);
    if (name.equals("aof-base") && !value.equals("0")) {
      throw new ConfigException(
          "%s is the base of an append-only file, and lacks the writes since its last rewrite; %s"
              .formatted(file, APPEND_ONLY_REMEDY));
    }
    if (name.equals("slot-info")) {
      visitor.visitSlotSizes();
    }
  }

  static String quoteKey(byte[] key) {
    return new JsonPrimitive(new String(key, 0, Math.min(key.length, 200), UTF_8)).toString();
  }

  private static void skipFields(int count, Runnable reader) {
    IntStream.range(0, count).forEach(_ -> reader.run());
  }
}
