package io.rejoindb.benchmarks.jraft;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.Consumer;

/** A pipelined connection with a reader thread, and a writer thread that flushes once per batch. */
public final class FrameSocket {
  private static final int BUFFER_BYTES = 256 * 1024;
  private static final int MAX_QUEUED_FRAME_COUNT = 1 << 17;

  private final Socket socket;
  private final BlockingQueue<Frame> outbox = new ArrayBlockingQueue<>(MAX_QUEUED_FRAME_COUNT);

  public FrameSocket(Socket socket) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
  }

  /** Starts both threads. The reader thread calls {@code onFrame}, and finally {@code onClose}. */
  public void start(Consumer<Frame> onFrame, Runnable onClose) {
    Thread writer = Thread.ofPlatform().daemon().start(this::writeFrames);
    Thread.ofPlatform()
        .daemon()
        .start(() -> {
          readFrames(onFrame);
          writer.interrupt();
          onClose.run();
        });
  }

  /** Queues {@code frame}; a full queue closes the connection. */
  public void sendFrame(Frame frame) {
    if (!outbox.offer(frame)) {
      close();
    }
  }

  public void close() {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void readFrames(Consumer<Frame> onFrame) {
    try (var input =
        new DataInputStream(new BufferedInputStream(socket.getInputStream(), BUFFER_BYTES))) {
      while (true) {
        onFrame.accept(Frame.read(input));
      }
    } catch (IOException _) {
      close();
    }
  }

  private void writeFrames() {
    List<Frame> batch = new ArrayList<>();
    try (var output =
        new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), BUFFER_BYTES))) {
      while (true) {
        batch.add(outbox.take());
        outbox.drainTo(batch);
        for (Frame frame : batch) {
          frame.write(output);
        }
        output.flush();
        batch.clear();
      }
    } catch (IOException | InterruptedException _) {
      close();
    }
  }
}
