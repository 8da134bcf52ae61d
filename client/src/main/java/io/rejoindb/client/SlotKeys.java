package io.rejoindb.client;

import io.rejoindb.resp.HashSlots;

/** A key for each slot, with which a request reaches the slot's owner. */
final class SlotKeys {
  private static final String[] KEYS_BY_SLOT = createKeys();

  private SlotKeys() {}

  static String getKey(int slot) {
    return KEYS_BY_SLOT[slot];
  }

  private static String[] createKeys() {
    String[] keys = new String[HashSlots.SLOT_COUNT];
    for (int number = 0, missingCount = keys.length; missingCount > 0; number++) {
      String key = Integer.toString(number);
      int slot = HashSlots.computeSlot(Arguments.encode(key));
      missingCount -= keys[slot] == null ? 1 : 0;
      keys[slot] = key;
    }
    return keys;
  }
}
