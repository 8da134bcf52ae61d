package io.rejoindb.config;

/** A contiguous range of hash slots; both ends are inclusive. */
public record SlotRange(int first, int last) {
  public boolean contains(int slot) {
    return first <= slot && slot <= last;
  }

  @Override
  public String toString() {
    return first + "-" + last;
  }
}
