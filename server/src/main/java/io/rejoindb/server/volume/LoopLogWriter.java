package io.rejoindb.server.volume;

import io.netty.channel.EventLoop;
import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.epoll.Native;
import io.netty.channel.unix.FileDescriptor;
import io.rejoindb.storage.Volume;
import io.rejoindb.storage.disk.AsyncWriter;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Submits single small appends from the event loop, and passes all other tasks to a thread. */
final class LoopLogWriter implements EpollIoHandle {
  private final Volume volume;
  private final StorageSupervisor supervisor;
  private final MergingWorker thread;
  private final FileDescriptor eventDescriptor = Native.newEventFd();
  private final Queue<Task> queue = new ArrayDeque<>();
  private volatile @Nullable AsyncWriter writer;
  private Task.@Nullable Entries submittedTask;
  private int threadTaskCount;

  LoopLogWriter(Volume volume, StorageSupervisor supervisor, MergingWorker thread) {
    this.volume = volume;
    this.supervisor = supervisor;
    this.thread = thread;
  }

  void enableAsyncWrites(EventLoop loop) {
    IoRegistration registration = ((IoEventLoop) loop).register(this).syncUninterruptibly().getNow();
    loop.execute(() -> {
      registration.submit(EpollIoOps.EPOLLIN.with(EpollIoOps.EPOLLET));
      writer = AsyncWriter.tryCreate(eventDescriptor.intValue());
    });
  }

  void submit(Task task) {
    queue.add(task);
    supervisor.run(this::startTasks);
  }

  private void startTasks() {
    AsyncWriter current = writer;
    while (submittedTask == null && !queue.isEmpty()) {
      Task task = queue.remove();
      if (current != null && threadTaskCount == 0 && queue.isEmpty()
          && task instanceof Task.Entries append && volume.trySubmit(append.entries(), current)) {
        submittedTask = append;
      } else {
        passToThread(task);
      }
    }
  }

  private void passToThread(Task task) {
    threadTaskCount++;
    Runnable onDone = () -> {
      threadTaskCount--;
      task.onDone().run();
    };
    thread.submit(switch (task) {
      case Task.Entries append -> new Task.Entries(append.entries(), onDone);
      case Task.Action action -> new Task.Action(action.operation(), onDone);
    });
  }

  @Override
  public void handle(IoRegistration registration, IoEvent event) {
    supervisor.run(this::finishTask);
  }

  private void finishTask() throws IOException {
    Task.Entries task = submittedTask;
    AsyncWriter current = writer;
    if (task == null || current == null) {
      return;
    }
    submittedTask = null;
    if (current.takeResult()) {
      volume.finishAppend(task.entries(), current);
      supervisor.deliver(task.onDone());
    } else {
      passToThread(task);
    }
    startTasks();
  }

  @Override
  public FileDescriptor fd() {
    return eventDescriptor;
  }

  @Override
  public void close() {
    thread.close();
    AsyncWriter current = writer;
    writer = null;
    if (current != null) {
      current.close();
    }
  }
}
