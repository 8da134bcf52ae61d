package io.rejoindb.testbed.load;

import java.util.random.RandomGenerator;

/** A distribution of value sizes. */
public sealed interface ValueSizes {
  /**
   * 70% from 100 to 400 bytes, 27% from 1 to 2 KiB and 3% from 4 to 16 KiB; 900 bytes on average.
   */
  ValueSizes MIXED = new Mixed();

  int drawByteCount(RandomGenerator random);

  /** Every value has {@code byteCount} bytes. */
  record Fixed(long byteCount) implements ValueSizes {
    public Fixed {
      if (byteCount < Payloads.MIN_BYTES || byteCount > Payloads.MAX_BYTES) {
        throw new IllegalArgumentException(
            "the value size must be from %d to %d bytes, but is %d"
                .formatted(Payloads.MIN_BYTES, Payloads.MAX_BYTES, byteCount));
      }
    }

    @Override
    public int drawByteCount(RandomGenerator random) {
      return (int) byteCount;
    }
  }

  /** See {@link #MIXED}. */
  record Mixed() implements ValueSizes {
    @Override
    public int drawByteCount(RandomGenerator random) {
      int percentile = random.nextInt(100);
      if (percentile < 70) {
        return random.nextInt(100, 401);
      }
      return percentile < 97 ? random.nextInt(1024, 2049) : random.nextInt(4096, 16385);
    }
  }
}
