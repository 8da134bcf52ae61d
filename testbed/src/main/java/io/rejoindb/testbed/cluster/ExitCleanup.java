package io.rejoindb.testbed.cluster;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Runs an action once: on {@link #close}, or when a signal such as SIGINT ends the JVM first. */
public final class ExitCleanup implements Closeable {
  private final Closeable action;
  private boolean hasRun;

  public ExitCleanup(Closeable action) {
    this.action = action;
    Runtime.getRuntime().addShutdownHook(new Thread(this::closeUnchecked, "cleanup"));
  }

  @Override
  public synchronized void close() throws IOException {
    if (!hasRun) {
      hasRun = true;
      action.close();
    }
  }

  private void closeUnchecked() {
    try {
      close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
