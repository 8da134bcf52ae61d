package io.rejoindb.records.execution;

import io.rejoindb.platform.concurrent.TaskLoop;
import io.rejoindb.records.execution.read.ReadBarrier;
import io.rejoindb.records.execution.session.SessionContext;
import io.rejoindb.records.execution.write.WriteExecutor;
import io.rejoindb.records.execution.write.WriterHandle;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** The parts of the request path that live as long as one serving session. Thread-safe. */
public final class ActiveSession {
  public final SessionContext context;
  public final WriteExecutor executor;

  private final Map<TaskLoop, ReadBarrier> barriersByLoop = new ConcurrentHashMap<>();

  ActiveSession(SessionContext context, Consumer<WriterHandle> writerListener) {

    this.context = context;
    executor = new WriteExecutor(context, writerListener);
  }

  ReadBarrier getReadBarrier(TaskLoop loop) {
    ReadBarrier barrier = barriersByLoop.get(loop);
    return barrier != null
        ? barrier
        : barriersByLoop.computeIfAbsent(loop, _ -> new ReadBarrier(context, loop));
  }
}
