package io.rejoindb.server.node;

import io.rejoindb.consensus.port.WallClock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/** The machine's wall clock and suspensions, for one thread. */
public final class SystemWallClock implements WallClock {
  /** Starts with {@code CLOCK_BOOTTIME}, in seconds with two decimals. */
  private static final Path UPTIME_FILE = Path.of("/proc/uptime");

  private long suspendedMicros;

  @Override
  public long getMicros() {
    return GroupClock.readWallMicros();
  }

  @Override
  public long readSuspendedMicros() {
    try {
      double bootSeconds = Double.parseDouble(Files.readString(UPTIME_FILE).split(" ", 2)[0]);
      suspendedMicros =
          (long) (bootSeconds * 1e6) - TimeUnit.NANOSECONDS.toMicros(System.nanoTime());
    } catch (IOException | NumberFormatException _) {
      // A suspension then looks like a step of the wall clock, which expires nothing early.
    }
    return suspendedMicros;
  }
}
