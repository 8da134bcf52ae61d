package io.rejoindb.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Tells the server of one connection which large replies its tokens need not keep. */
final class ReplyAcknowledger {
  private static final int MAX_TOKEN_COUNT = 256;
  private static final long MAX_REPLY_BYTES = 1 << 20;
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final IoContext context;
  private final Connection connection;
  private final List<byte[]> tokens = new ArrayList<>();
  private long replyBytes;
  private int lastSlot;
  private boolean isTimerRunning;

  ReplyAcknowledger(IoContext context, Connection connection) {
    this.context = context;
    this.connection = connection;
  }

  /** Declares that no caller will ask for the reply of {@code token} again. */
  void addToken(byte[] token, int slot, long byteCount) {
    tokens.add(token);
    lastSlot = slot;
    replyBytes += byteCount;
    if (tokens.size() >= MAX_TOKEN_COUNT || replyBytes >= MAX_REPLY_BYTES) {
      sendTokens();
    } else if (!isTimerRunning) {
      isTimerRunning = true;
      context.scheduleTask(
          MAX_DELAY_NANOS,
          () -> {
            isTimerRunning = false;
            sendTokens();
          });
    }
  }

  /** A request that is lost or refused leaves its replies until their tokens expire. */
  private void sendTokens() {
    if (!tokens.isEmpty() && !connection.isClosed()) {
      Arguments request = new Arguments("RJ.FORGET").add(SlotKeys.getKey(lastSlot));
      tokens.forEach(request::add);
      connection.send(Request.createInternal(request.toArray(), reply -> {}));
    }
    tokens.clear();
    replyBytes = 0;
  }
}
