package io.rejoindb.frontend.diagnostics;

import io.rejoindb.connection.loop.ConnectionLoop;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The process-wide state behind the diagnostic commands. Thread-safe. */
public final class Diagnostics {

  private final SlowLog slowLog;
  private final HotKeys hotKeys = new HotKeys();
  private final SlotStatistics slotStatistics = new SlotStatistics();

  private final Map<ConnectionLoop, ExchangeRecorder> recordersByLoop = new ConcurrentHashMap<>();

  /** {@code clock} gives the entries of the slow log their time. */
  public Diagnostics(InstantSource clock) {
    slowLog = new SlowLog(clock);
  }

  /** Returns the recorder that only {@code loop} may use. */
  public ExchangeRecorder getRecorder(ConnectionLoop loop) {
    return recordersByLoop.computeIfAbsent(
        loop, _ -> new ExchangeRecorder(slowLog, hotKeys, slotStatistics));
  }

  public SlowLog getSlowLog() {
    return slowLog;
  }

  public HotKeys getHotKeys() {
    return hotKeys;
  }

  public SlotStatistics getSlotStatistics() {
    return slotStatistics;
  }
}
