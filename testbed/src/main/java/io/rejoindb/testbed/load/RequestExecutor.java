package io.rejoindb.testbed.load;

import io.rejoindb.resp.Reply;
import io.rejoindb.testbed.history.Action;
import io.rejoindb.testbed.history.HistoryWriter;
import io.rejoindb.testbed.history.Operation;
import io.rejoindb.testbed.history.Outcome;
import io.rejoindb.testbed.report.LoadRecorder;
import java.util.function.Consumer;

/** Sends requests, and records each result in the history and in the measurements. */
record RequestExecutor(
    CommandSender sender,
    KeySpace keys,
    RequestFactory requests,
    HistoryWriter history,
    LoadRecorder recorder) {

  /** Sends {@code request} now, and passes its outcome to {@code listener} once it is recorded. */
  void execute(Request request, Consumer<Outcome> listener) {
    long nowNanos = HistoryClock.getNanos();
    send(request, nowNanos, nowNanos, listener);
  }

  /** As {@link #execute}, but the latency counts from {@code intendedNanos}. */
  void executeScheduled(Request request, long intendedNanos, Consumer<Outcome> listener) {
    send(request, intendedNanos, HistoryClock.getNanos(), listener);
  }

  private void send(
      Request request, long intendedNanos, long nowNanos, Consumer<Outcome> listener) {
    boolean isWrite = request.action().isWrite();
    LoadRecorder.PendingRequest measurement =
        recorder.recordSend(keys.getGroup(request.keyIndex()), isWrite, intendedNanos, nowNanos);
    sender.sendCommand(
        request.command(), isWrite, new Completion(request, nowNanos, measurement, listener));
  }

  private final class Completion implements CommandSender.Callback {
    private final LoadRecorder.PendingRequest measurement;
    private final Consumer<Outcome> listener;
    private Request request;
    private long invocationNanos;

    Completion(
        Request request,
        long invocationNanos,
        LoadRecorder.PendingRequest measurement,
        Consumer<Outcome> listener) {
      this.request = request;
      this.invocationNanos = invocationNanos;
      this.measurement = measurement;
      this.listener = listener;
    }

    @Override
    public void onReply(Reply reply) {
      Request.Answer answer;
      try {
        answer = request.replyDecoder().apply(reply);
      } catch (InvalidReplyException e) {
        onFailure(
            Outcome.INVALID_REPLY,
            "invalid reply: "
                + (reply instanceof Reply.SimpleError error ? error.message() : e.getMessage()));
        return;
      }
      long nowNanos = HistoryClock.getNanos();
      measurement.recordAnswer(answer.outcome(), nowNanos);
      complete(answer.outcome(), answer.action(), nowNanos);
    }

    @Override
    public void onFailure(Outcome outcome, String reason) {
      long nowNanos = HistoryClock.getNanos();
      measurement.recordFailure(reason, nowNanos);
      complete(outcome, request.action(), nowNanos);
    }

    @Override
    public byte[][] replaceUnknownWrite() {
      long nowNanos = HistoryClock.getNanos();
      appendOperation(Outcome.UNKNOWN, request.action(), nowNanos);
      request = requests.createWrite(request.keyIndex());
      invocationNanos = nowNanos;
      return request.command();
    }

    private void complete(Outcome outcome, Action action, long nowNanos) {
      appendOperation(outcome, action, nowNanos);
      listener.accept(outcome);
    }

    private void appendOperation(Outcome outcome, Action action, long nowNanos) {
      history.append(
          new Operation(
              keys.getKeyId(request.keyIndex()), invocationNanos, nowNanos, outcome, action));
    }
  }
}
