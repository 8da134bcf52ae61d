package io.rejoindb.nativeimage.substitution;

import com.oracle.svm.core.annotate.Substitute;
import com.oracle.svm.core.annotate.TargetClass;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;

/**
 * Replaces the integer accessors of a segment, whose VarHandles need the builder's missing FFM
 * module. These allocate, so a hot path should keep the result of {@code asByteBuffer} instead.
 */
@TargetClass(className = "jdk.internal.foreign.AbstractMemorySegmentImpl")
final class SegmentSubstitution {
  @Substitute
  public byte get(ValueLayout.OfByte layout, long offset) {
    return Views.createView(this, layout, offset).get();
  }

  @Substitute
  public void set(ValueLayout.OfByte layout, long offset, byte value) {
    Views.createView(this, layout, offset).put(value);
  }

  @Substitute
  public short get(ValueLayout.OfShort layout, long offset) {
    return Views.createView(this, layout, offset).getShort();
  }

  @Substitute
  public void set(ValueLayout.OfShort layout, long offset, short value) {
    Views.createView(this, layout, offset).putShort(value);
  }

  @Substitute
  public char get(ValueLayout.OfChar layout, long offset) {
    return Views.createView(this, layout, offset).getChar();
  }

  @Substitute
  public void set(ValueLayout.OfChar layout, long offset, char value) {
    Views.createView(this, layout, offset).putChar(value);
  }

  @Substitute
  public int get(ValueLayout.OfInt layout, long offset) {
    return Views.createView(this, layout, offset).getInt();
  }

  @Substitute
  public void set(ValueLayout.OfInt layout, long offset, int value) {
    Views.createView(this, layout, offset).putInt(value);
  }

  @Substitute
  public long get(ValueLayout.OfLong layout, long offset) {
    return Views.createView(this, layout, offset).getLong();
  }

  @Substitute
  public void set(ValueLayout.OfLong layout, long offset, long value) {
    Views.createView(this, layout, offset).putLong(value);
  }

  static final class Views {
    private Views() {}

    static ByteBuffer createView(Object segment, ValueLayout layout, long offset) {
      return ((MemorySegment) segment)
          .asSlice(offset, layout.byteSize())
          .asByteBuffer()
          .order(layout.order());
    }
  }
}
