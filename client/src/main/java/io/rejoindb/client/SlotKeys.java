package io.rejoindb.client;

import io.rejoindb.resp.HashSlots;

/** A key for each slot, with which a request reaches the slot's owner. */
public final class SlotKeys {
  private static final byte[][] KEYS_BY_SLOT = createKeys();

  private SlotKeys() {}

  /** Returns a key of at most six ASCII digits. The caller must not modify it. */
  public static byte[] getKey(int slot) {
    return KEYS_BY_SLOT[slot];
  }

  private static byte[][] createKeys() {
    byte[][] keys = new byte[HashSlots.SLOT_COUNT][];
    for (int number = 0, missingCount = keys.length; missingCount > 0; number++) {
      byte[] key = Arguments.encode(Integer.toString(number));
      int slot = HashSlots.computeSlot(key);
      missingCount -= keys[slot] == null ? 1 : 0;
      keys[slot] = key;
    }
    return keys;
  }
}
