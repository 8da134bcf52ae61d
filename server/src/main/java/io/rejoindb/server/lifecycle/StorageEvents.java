package io.rejoindb.server.lifecycle;

import io.rejoindb.config.ConfigException;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.platform.disk.QuotaExceededException;
import io.rejoindb.platform.disk.ReadErrors;
import io.rejoindb.server.ExitCode;
import io.rejoindb.server.node.LifecycleEvent;
import io.rejoindb.server.volume.StorageListener;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Turns the reports of the storage threads into signals for the main thread. */
record StorageEvents(Node node, Consumer<LogPosition> compactionListener)
    implements StorageListener {

  /** Raises the signal for a failure of the log or the record store. Any thread may call it. */
  static void reportFailure(Node node, Throwable failure) {
    String detail = Supervisor.describeFailure(failure);
    switch (failure) {
      case CorruptDataException _ ->
          node.getSignals().raise(new Signal.Rebuild(LifecycleEvent.VOLUME_CORRUPT, detail));
      case QuotaExceededException _ ->
          node.getSignals().raise(new Signal.Reopen(String.valueOf(failure.getMessage())));
      case ConfigException invalid ->
          node.getSignals()
              .raiseExit(ExitCode.INVALID_CONFIGURATION, String.valueOf(invalid.getMessage()));
      case IOException error when ReadErrors.isReadError(error) ->
          node.getSignals().raise(new Signal.ReadError(detail));
      case IOException _ -> node.getSignals().raiseExit(ExitCode.VOLUME_FAILED, detail);
      default -> node.getSignals().raiseFailure(failure);
    }
  }

  @Override
  public void onLogCompacted(LogPosition base) {
    compactionListener.accept(base);
  }

  @Override
  public void onDiskFullChanged(@Nullable String reason) {
    node.setDiskFullReason(reason);
  }

  @Override
  public void onCorruption(CorruptDataException corruption) {
    reportFailure(node, corruption);
  }

  @Override
  public void onFailure(Throwable failure) {
    reportFailure(node, failure);
  }
}
