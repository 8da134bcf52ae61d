package io.rejoindb.testbed.load;

/** Decides when requests are sent. */
public sealed interface Pacing {
  /** Returns the fraction of requests that are reads. */
  double readShare();

  /** Poisson arrivals at fixed total rates, whether or not earlier requests were answered. */
  record OpenLoop(double writesPerSecond, double readsPerSecond) implements Pacing {
    public static final int PEAK_WRITES_PER_GROUP = 150;
    public static final int PEAK_READS_PER_GROUP = 625;

    private static final double MAX_RATE = 1e7;

    public OpenLoop {
      double totalRate = writesPerSecond + readsPerSecond;
      if (!(writesPerSecond >= 0
          && readsPerSecond >= 0
          && totalRate >= 1
          && totalRate <= MAX_RATE)) {
        throw new IllegalArgumentException(
            "the rates must not be negative and must add up to between 1 and 10,000,000, but are "
                + "%s writes/s and %s reads/s".formatted(writesPerSecond, readsPerSecond));
      }
    }

    /** Returns the peak load that is specified for {@code groupCount} average groups. */
    public static OpenLoop createPeakLoad(double groupCount) {
      return new OpenLoop(PEAK_WRITES_PER_GROUP * groupCount, PEAK_READS_PER_GROUP * groupCount);
    }

    public double totalRate() {
      return writesPerSecond + readsPerSecond;
    }

    @Override
    public double readShare() {
      return readsPerSecond / totalRate();
    }
  }

  /** Keeps {@code concurrency} requests outstanding. This measures throughput, not latency. */
  record ClosedLoop(int concurrency, double readShare) implements Pacing {
    private static final int MAX_CONCURRENCY = 100_000;

    public ClosedLoop {
      if (concurrency < 1 || concurrency > MAX_CONCURRENCY) {
        throw new IllegalArgumentException(
            "concurrency must be from 1 to %d, but is %d".formatted(MAX_CONCURRENCY, concurrency));
      }
      if (!(readShare >= 0 && readShare <= 1)) {
        throw new IllegalArgumentException(
            "the read share must be from 0 to 1, but is " + readShare);
      }
    }
  }
}
