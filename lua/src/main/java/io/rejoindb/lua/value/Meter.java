package io.rejoindb.lua.value;

/** Counts what a script uses. Each method throws a {@link LimitException} beyond its limit. */
public interface Meter {
  /** Roughly the heap of a string without its content, and the work of a small allocation. */
  int OBJECT_BYTES = 48;

  /** For constants, and for input whose size is already bounded. */
  Meter UNLIMITED =
      new Meter() {
        @Override
        public void countWork(long units) {}

        @Override
        public void countAllocation(long byteCount) {}

        @Override
        public void checkNesting(int levelCount) {}
      };

  /** Counts computation. A unit is about 3 ns. */
  void countWork(long units);

  /** Counts memory that is about to be allocated, and the work of filling it. */
  void countAllocation(long byteCount);

  /** Checks that the Java stack has room for {@code levelCount} further levels of a recursion. */
  void checkNesting(int levelCount);

  /** Counts a comparison, a copy or a search that the JDK vectorizes. */
  default void countScan(long byteCount) {
    countWork(byteCount >> 3);
  }

  default void countString(long length) {
    countAllocation(OBJECT_BYTES + length);
  }
}
