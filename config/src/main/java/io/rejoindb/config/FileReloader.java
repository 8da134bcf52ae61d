package io.rejoindb.config;

import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Rereads a file. If it is invalid, that is logged once and its last contents stay in use. */
public final class FileReloader {
  /** Leaves time for the reading within the documented 0.5 s. */
  public static final Duration RELOAD_INTERVAL = Duration.ofMillis(400);

  private final BooleanSupplier reloadAction;
  private final Runnable onChanged;
  private final Consumer<String> errorLog;
  private volatile String lastError = "";

  /** Creates a reloader whose {@code reloadAction} returns whether the contents changed. */
  public FileReloader(BooleanSupplier reloadAction, Runnable onChanged, Consumer<String> errorLog) {
    this.errorLog = errorLog;
    this.reloadAction = reloadAction;
    this.onChanged = onChanged;
  }

  public void reloadFile() {
    try {
      if (reloadAction.getAsBoolean()) {
        onChanged.run();
      }
      lastError = "";
    } catch (ConfigException invalid) {
      String error = String.valueOf(invalid.getMessage());
      if (!error.equals(lastError)) {
        lastError = error;
        errorLog.accept(error);
      }
    }
  }

  /** Returns why the last reload failed, if it did. */
  public Optional<String> findError() {
    return Optional.of(lastError).filter(error -> !error.isEmpty());
  }
}
