package io.rejoindb.server.lifecycle;

import io.rejoindb.config.ConfigException;
import io.rejoindb.server.node.LifecycleEvent;
import java.util.function.BooleanSupplier;

/** Rereads a file. If it is invalid, that is logged once and its last contents stay in use. */
final class FileReloader {
  private final Node node;
  private final BooleanSupplier reloadAction;
  private final Runnable onChanged;
  private String lastError = "";

  /** Creates a reloader whose {@code reloadAction} returns whether the contents changed. */
  FileReloader(Node node, BooleanSupplier reloadAction, Runnable onChanged) {
    this.node = node;
    this.reloadAction = reloadAction;
    this.onChanged = onChanged;
  }

  void reloadFile() {
    try {
      if (reloadAction.getAsBoolean()) {
        onChanged.run();
      }
      lastError = "";
    } catch (ConfigException invalid) {
      String error = String.valueOf(invalid.getMessage());
      if (!error.equals(lastError)) {
        lastError = error;
        node.logEvent(LifecycleEvent.RELOAD_FAILED, error);
      }
    }
  }
}
