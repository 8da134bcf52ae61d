package io.rejoindb.server.node;

import io.rejoindb.consensus.clock.AgreedClock;
import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.consensus.model.ClockAgreement;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/** Gives other threads the time that a replica's core has agreed with its group. Thread-safe. */
public final class GroupClock implements AgreedClock {
  private volatile @Nullable ClockAgreement agreement;
  private volatile long skewMicros;

  /** Returns the process's own wall clock, in Unix microseconds. */
  public static long readWallMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  @Override
  public @Nullable AgreedTime findTime() {
    ClockAgreement current = agreement;
    return current == null ? null : current.findTime(System.nanoTime(), readWallMicros());
  }

  /** Returns the wall clock without its last measured skew. A follower has this too. */
  public Instant getCorrectedTime() {
    return Instant.now().minus(skewMicros, ChronoUnit.MICROS);
  }

  public void setAgreement(@Nullable ClockAgreement agreement) {
    this.agreement = agreement;
  }

  public void setSkewMicros(long skewMicros) {
    this.skewMicros = skewMicros;
  }
}
