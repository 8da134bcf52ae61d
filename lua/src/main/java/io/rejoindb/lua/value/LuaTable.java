package io.rejoindb.lua.value;

import static io.rejoindb.lua.value.Values.NIL;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A table, without its metamethods. It iterates over the keys 1 to n of its array part, and then
 * over the others in the order of insertion, so a script's result depends on no hash code.
 */
public final class LuaTable implements Values.Reference {
  private static final int TABLE_BYTES = 112;

  /** A reference and a boxed number. */
  private static final int ITEM_BYTES = 24;

  private static final int ENTRY_BYTES = 112;
  private static final int LOOKUP_WORK = 8;
  private static final Object[] NO_ITEMS = {};

  private final Meter meter;
  private Object[] items = NO_ITEMS;
  private int itemCount;

  /** Keeps removed entries until an insertion, because an iteration may continue from them. */
  private Map<Object, Entry> entries = Map.of();

  private @Nullable Entry firstEntry;
  private @Nullable Entry lastEntry;
  private int liveEntryCount;
  private @Nullable LuaTable metatable;
  private boolean isReadOnly;

  private static final class Entry {
    final Object key;
    Object value;
    @Nullable Entry previous;
    @Nullable Entry next;

    Entry(Object key, Object value) {
      this.key = key;
      this.value = value;
    }
  }

  public LuaTable(Meter meter) {
    meter.countAllocation(TABLE_BYTES);
    this.meter = meter;
  }

  @Override
  public String getTypeName() {
    return "table";
  }

  /** Makes the table immutable, and returns it. Without a limited meter, threads may share it. */
  public LuaTable freeze() {
    isReadOnly = true;
    return this;
  }

  public boolean isReadOnly() {
    return isReadOnly;
  }

  public @Nullable LuaTable findMetatable() {
    return metatable;
  }

  public void setMetatable(@Nullable LuaTable table) {
    checkWritable();
    metatable = table;
  }

  public Object getItem(int index) {
    return index >= 1 && index <= itemCount ? items[index - 1] : get((double) index);
  }

  public Object get(Object key) {
    int index = toItemIndex(key);
    if (index >= 1 && index <= itemCount) {
      return items[index - 1];
    }
    Entry entry = findEntry(key);
    return entry == null ? NIL : entry.value;
  }

  public void setItem(int index, Object value) {
    put((double) index, value);
  }

  /** Sets or, for a nil {@code value}, removes {@code key}. Returns this table. */
  public LuaTable put(Object key, Object value) {
    checkWritable();
    int index = toItemIndex(key);
    if (index >= 1 && index <= itemCount) {
      items[index - 1] = value;
    } else if (index == itemCount + 1 && value != NIL) {
      initializeItem(index, value);
    } else {
      putEntry(key, value);
    }
    return this;
  }

  /** Sets the next element of a list. A nil counts for the length if a value follows it. */
  public void initializeItem(int index, Object value) {
    if (index <= itemCount) {
      items[index - 1] = value;
      return;
    }
    for (Object item = value; ; ) {
      if (itemCount == items.length) {
        int addedCount = Math.max(4, itemCount / 2);
        meter.countAllocation((long) ITEM_BYTES * addedCount);
        items = Arrays.copyOf(items, itemCount + addedCount);
      }
      items[itemCount++] = item;
      Entry entry = liveEntryCount == 0 ? null : findEntry(itemCount + 1.0);
      if (entry == null || entry.value == NIL) {
        return;
      }
      item = entry.value;
      unlinkEntry(entry);
    }
  }

  /** Returns an index whose value is not nil and is followed by nil, or 0: Lua's {@code #}. */
  public int getLength() {
    if (itemCount == 0 || items[itemCount - 1] != NIL) {
      return itemCount;
    }
    meter.countWork(4 * LOOKUP_WORK);
    int low = 0;
    for (int high = itemCount; high - low > 1; ) {
      int middle = (low + high) >>> 1;
      if (items[middle - 1] == NIL) {
        high = middle;
      } else {
        low = middle;
      }
    }
    return low;
  }

  /** Returns the key after {@code key}, the first one for nil, or nil after the last. */
  public Object getNextKey(Object key) {
    int index = toItemIndex(key);
    if (key == NIL || (index >= 1 && index <= itemCount)) {
      for (; index < itemCount; index++) {
        meter.countWork(1);
        if (items[index] != NIL) {
          return index + 1.0;
        }
      }
      return firstEntry == null ? NIL : firstEntry.key;
    }
    Entry entry = findEntry(key);
    if (entry == null) {
      throw LuaError.ofValue("invalid key to 'next'");
    }
    do {
      meter.countWork(2);
      entry = entry.next;
    } while (entry != null && entry.value == NIL);
    return entry == null ? NIL : entry.key;
  }

  /** Passes each key and its value to {@code action}, which must not insert a key. */
  public void forEachPair(BiConsumer<Object, Object> action) {
    for (Object key = getNextKey(NIL); key != NIL; key = getNextKey(key)) {
      action.accept(key, get(key));
    }
  }

  /** Passes all that the table retains to {@code visitor}, and returns the table's own size. */
  public long visitReferences(Consumer<Object> visitor) {
    for (int index = 0; index < itemCount; index++) {
      visitor.accept(items[index]);
    }
    for (Entry entry : entries.values()) {
      visitor.accept(entry.key);
      visitor.accept(entry.value);
    }
    visitor.accept(metatable == null ? NIL : metatable);
    return TABLE_BYTES + (long) ITEM_BYTES * items.length + (long) ENTRY_BYTES * entries.size();
  }

  private void checkWritable() {
    if (isReadOnly) {
      throw new LuaError("Attempt to modify a readonly table");
    }
  }

  private static int toItemIndex(Object key) {
    return key instanceof Double number && number.intValue() == number ? number.intValue() : 0;
  }

  /** Adding 0 turns -0 into 0, which {@link Double#equals} would tell apart. */
  private static Object normalizeKey(Object key) {
    return key instanceof Double number && number == 0 ? number + 0.0 : key;
  }

  private @Nullable Entry findEntry(Object key) {
    meter.countWork(LOOKUP_WORK + (key instanceof String text ? text.length() >> 3 : 0));
    return entries.get(normalizeKey(key));
  }

  private void putEntry(Object key, Object value) {
    if (key == NIL || (key instanceof Double number && number.isNaN())) {
      throw new LuaError("table index is " + (key == NIL ? "nil" : "NaN"));
    }
    Entry entry = findEntry(key);
    if (entry == null || entry.value == NIL) {
      if (value != NIL) {
        addEntry(new Entry(normalizeKey(key), value));
      }
    } else if (value == NIL) {
      unlinkEntry(entry);
    } else {
      entry.value = value;
    }
  }

  private void addEntry(Entry entry) {
    meter.countAllocation(ENTRY_BYTES);
    if (entries.size() >= 2 * liveEntryCount) {
      meter.countWork((long) LOOKUP_WORK * entries.size());
      entries = new HashMap<>();
      for (Entry live = firstEntry; live != null; live = live.next) {
        entries.put(live.key, live);
      }
    }
    entries.put(entry.key, entry);
    entry.previous = lastEntry;
    if (lastEntry == null) {
      firstEntry = entry;
    } else {
      lastEntry.next = entry;
    }
    lastEntry = entry;
    liveEntryCount++;
  }

  private void unlinkEntry(Entry entry) {
    if (entry.previous == null) {
      firstEntry = entry.next;
    } else {
      entry.previous.next = entry.next;
    }
    if (entry.next == null) {
      lastEntry = entry.previous;
    } else {
      entry.next.previous = entry.previous;
    }
    entry.previous = null;
    entry.value = NIL;
    liveEntryCount--;
  }
}
