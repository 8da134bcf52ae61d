package io.rejoindb.frontend;

import io.rejoindb.connection.loop.ConnectionLoop;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The process-wide state behind the {@link DiagnosticCommands}. Thread-safe. */
final class Diagnostics {

  final SlowLog slowLog;
  final HotKeys hotKeys = new HotKeys();
  final SlotStatistics slotStatistics = new SlotStatistics();

  private final Map<ConnectionLoop, ExchangeRecorder> recordersByLoop = new ConcurrentHashMap<>();

  /** {@code clock} gives the entries of the slow log their time. */
  Diagnostics(InstantSource clock) {
    slowLog = new SlowLog(clock);
  }

  /** Returns the recorder that only {@code loop} may use. */
  ExchangeRecorder getRecorder(ConnectionLoop loop) {
    return recordersByLoop.computeIfAbsent(
        loop, _ -> new ExchangeRecorder(slowLog, hotKeys, slotStatistics));
  }
}
