package io.rejoindb.server.lifecycle;

import io.rejoindb.server.ExitCode;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The pending {@link Signal}. The first one stays, except that an exit replaces any other kind. */
final class Signals {
  private @Nullable Signal pending;
  private volatile boolean isDrainingClients;

  /** Records whether the pending stop waits for clients. */
  void setDrainingClients(boolean isDraining) {
    isDrainingClients = isDraining;
  }

  boolean isDrainingClients() {
    return isDrainingClients;
  }

  synchronized void raise(Signal signal) {
    if (pending == null || (signal instanceof Signal.Exit && !(pending instanceof Signal.Exit))) {
      pending = signal;
      notifyAll();
    }
  }

  void raiseExit(ExitCode code, String detail) {
    raise(new Signal.Exit(code, detail));
  }

  /** Makes the process exit because of an unexpected exception. */
  void raiseFailure(Throwable failure) {
    StringWriter stackTrace = new StringWriter();
    failure.printStackTrace(new PrintWriter(stackTrace));
    raiseExit(ExitCode.INTERNAL_ERROR, stackTrace.toString());
  }

  synchronized Signal.@Nullable Exit findExit() {
    return pending instanceof Signal.Exit exit ? exit : null;
  }

  /** Returns the pending signal, or null if there is none within {@code timeout}. */
  synchronized @Nullable Signal awaitSignal(Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (pending == null && System.nanoTime() < deadlineNanos) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
    }
    return pending;
  }

  /** Discards a signal that concerned a volume that has now been closed. */
  synchronized void clearUnlessExit() {
    if (!(pending instanceof Signal.Exit)) {
      pending = null;
    }
  }
}
