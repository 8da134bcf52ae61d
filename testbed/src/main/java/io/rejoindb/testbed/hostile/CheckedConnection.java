package io.rejoindb.testbed.hostile;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;

/** A blocking connection that checks every reply that it reads. */
final class CheckedConnection implements AutoCloseable {
  /** A server that sends nothing for this long has deadlocked. */
  private static final int READ_TIMEOUT_MILLIS = 120_000;

  /** A sender that pauses holds back this many bytes of a request. */
  private static final int WITHHELD_BYTES = 3;

  private final Socket socket;
  private final OutputStream output;
  private final ReplyInput input;

  CheckedConnection(InetSocketAddress address) throws IOException {
    socket = new Socket(address.getAddress(), address.getPort());
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(READ_TIMEOUT_MILLIS);
    output = new BufferedOutputStream(socket.getOutputStream());
    input = new ReplyInput(socket.getInputStream());
  }

  void runStep(Step step) throws IOException {
    sendRange(step, 0, step.request().readableBytes());
    output.flush();
    step.check().checkReply(input);
  }

  /** Sends {@code steps} on another thread, which ends when the connection closes at the latest. */
  void runPipeline(List<Step> steps, ClientBehavior behavior, Duration pause)
      throws IOException, InterruptedException {
    Thread.startVirtualThread(() -> sendPipeline(steps, behavior, pause));
    if (behavior == ClientBehavior.LATE_READER || behavior.isAbandoning()) {
      Thread.sleep(pause);
    }
    if (!behavior.isAbandoning()) {
      for (Step step : steps) {
        step.check().checkReply(input);
      }
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private void sendPipeline(List<Step> steps, ClientBehavior behavior, Duration pause) {
    int maxLength =
        steps.stream().mapToInt(step -> step.request().readableBytes()).max().orElseThrow();
    boolean needsPause = behavior.pausesSending();
    try {
      for (Step step : steps) {
        int length = step.request().readableBytes();
        sendRange(step, 0, length - WITHHELD_BYTES);
        if (needsPause && length == maxLength) {
          needsPause = false;
          output.flush();
          if (behavior.isAbandoning()) {
            return;
          }
          Thread.sleep(pause);
        }
        sendRange(step, length - WITHHELD_BYTES, WITHHELD_BYTES);
      }
      output.flush();
    } catch (IOException | InterruptedException _) {
      // The connection has closed, which the reading thread reports unless it did so itself.
    }
  }

  private void sendRange(Step step, int offset, int length) throws IOException {
    step.request().getBytes(offset, output, length);
  }
}
