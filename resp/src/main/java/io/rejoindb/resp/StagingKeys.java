package io.rejoindb.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The temporary keys under which {@code import} assembles a large collection. */
public final class StagingKeys {
  private static final String PREFIX = "rejoindb-import:";
  private static final String COUNTER_SUFFIX = ":count";
  private static final Pattern KEY =
      Pattern.compile(PREFIX + "[0-9a-f-]{36}\\{[0-9]+}(" + COUNTER_SUFFIX + ")?");

  private StagingKeys() {}

  /** Returns a new key in {@code slot}. */
  public static byte[] createKey(int slot) {
    String tag =
        IntStream.iterate(0, number -> number + 1)
            .mapToObj(Integer::toString)
            .filter(candidate -> HashSlots.computeSlot(candidate.getBytes(ISO_8859_1)) == slot)
            .findFirst()
            .orElseThrow();
    return (PREFIX + UUID.randomUUID() + "{" + tag + "}").getBytes(ISO_8859_1);
  }

  /** Returns the key that counts the batches of {@code stagingKey}. */
  public static byte[] createCounterKey(byte[] stagingKey) {
    return (new String(stagingKey, ISO_8859_1) + COUNTER_SUFFIX).getBytes(ISO_8859_1);
  }

  /** Returns whether {@code key} is a result of either other method. */
  public static boolean isStagingKey(byte[] key) {
    for (int index = 0; index < PREFIX.length(); index++) {
      if (index == key.length || key[index] != PREFIX.charAt(index)) {
        return false;
      }
    }
    return KEY.matcher(new String(key, ISO_8859_1)).matches();
  }
}
