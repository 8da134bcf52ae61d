package io.rejoindb.records;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.Unpooled;
import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.commands.spec.CommandSpecs;
import io.rejoindb.records.execution.RecordPipeline;
import io.rejoindb.records.execution.RequestService;
import io.rejoindb.records.keyspace.TokenResult;
import io.rejoindb.records.request.Request;
import io.rejoindb.resp.Doubles;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.ReplyDecoder;
import io.rejoindb.resp.RespEncoder;
import io.rejoindb.resp.RespVersion;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Drives a pipeline as a network thread does. Commands are words separated by spaces. */
final class TestConnection implements RecordPipeline.Listener, AutoCloseable {
  static final Reply NOT_LEADER = Reply.error("NOT_LEADER");

  private final ThreadLoop loop = new ThreadLoop();
  private final RecordPipeline pipeline;
  private final ArrayDeque<Map.Entry<Request, CompletableFuture<Reply>>> pending =
      new ArrayDeque<>();
  private volatile boolean canAcceptReplies = true;

  TestConnection(RecordService service) {
    this(service.getRequestService());
  }

  TestConnection(RequestService requests) {
    pipeline = new RecordPipeline(requests, loop, this);
  }

  /** Executes a command, and returns its reply as {@link #format} prints it. */
  String call(String command) {
    return format(execute(splitWords(command)));
  }

  String call(Request request) {
    return format(getReply(send(List.of(request)).getFirst()));
  }

  Reply execute(byte[]... words) {
    Reply error = requireNonNull(CommandSpecs.find(words[0])).validate(words);
    return error != null ? error : getReply(send(List.of(createRequest(words))).getFirst());
  }

  /** Submits {@code commands} as one batch, without waiting. */
  List<CompletableFuture<Reply>> send(String... commands) {
    return send(Stream.of(commands).map(TestConnection::parseRequest).toList());
  }

  List<CompletableFuture<Reply>> send(List<Request> requests) {
    List<CompletableFuture<Reply>> replies =
        requests.stream().map(_ -> new CompletableFuture<Reply>()).toList();
    loop.execute(() -> {
      for (int index = 0; index < requests.size(); index++) {
        pending.add(Map.entry(requests.get(index), replies.get(index)));
        pipeline.submit(requests.get(index));
      }
      pipeline.flush();
    });
    return replies;
  }

  /** Waits until the connection's thread has handled everything sent so far. */
  void waitForSubmission() {
    CompletableFuture.runAsync(() -> {}, loop).join();
  }

  void setCanAcceptReplies(boolean canAccept) {
    canAcceptReplies = canAccept;
    loop.execute(pipeline::flush);
  }

  @Override
  public boolean canAcceptReplies() {
    return canAcceptReplies;
  }

  @Override
  public void onProgress() {
    while (!pending.isEmpty() && pending.element().getKey().isDone()) {
      Request request = pending.element().getKey();
      boolean hasReply = request.getOutcome() == Request.Outcome.REPLIED;
      pending.remove().getValue().complete(hasReply ? request.getReply() : NOT_LEADER);
    }
  }

  @Override
  public void close() {
    loop.close();
  }

  static byte[][] splitWords(String command) {
    return Stream.of(command.split(" ", -1))
        .map(word -> word.getBytes(ISO_8859_1))
        .toArray(byte[][]::new);
  }

  static Request parseRequest(String command) {
    return createRequest(splitWords(command));
  }

  static Request createRequest(byte[]... words) {
    CommandSpec command = requireNonNull(CommandSpecs.find(words[0]));
    byte[] key = command.validate(words) == null ? command.findFirstKey(words) : words[1];
    return Request.of(command, words, key == null ? Request.NO_SLOT : HashSlots.computeSlot(key));
  }

  /** Returns {@code reply} as a client decodes it. */
  static Reply convertToResp3(Reply reply) {
    return new ReplyDecoder()
        .decode(Unpooled.wrappedBuffer(RespEncoder.encodeToBytes(reply, RespVersion.RESP3)));
  }

  static Reply getReply(CompletableFuture<Reply> reply) {
    return reply.orTimeout(60, TimeUnit.SECONDS).join();
  }

  static List<String> formatAll(List<CompletableFuture<Reply>> replies) {
    return replies.stream().map(reply -> format(getReply(reply))).toList();
  }

  static List<Reply> getElements(Reply reply) {
    return ((Reply.Array) reply).elements();
  }

  static String format(Reply reply) {
    return switch (reply) {
      case Reply.SimpleString simple -> simple.text();
      case Reply.SimpleError error -> error.message();
      case Reply.Int integer -> Long.toString(integer.value());
      case Reply.Float64(double value) -> Doubles.formatDouble(value);
      case Reply.Bulk bulk -> new String(bulk.toBytes(), ISO_8859_1);
      case Reply.Null _ -> "nil";
      case Reply.Array array -> formatElements(array.elements(), "[", "]");
      case Reply.Map map -> formatElements(map.keysAndValues(), "{", "}");
      case Reply.EncodedMap map -> format(TokenResult.of(0, 0, map).decodeReply());
      case Reply.Set set -> formatElements(set.elements(), "(", ")");
      case Reply.PairMap map -> format(map.toAggregate(RespVersion.RESP3));
      case Reply.Pairs pairs -> format(pairs.toArray(RespVersion.RESP3));
      default -> reply.toString();
    };
  }

  private static String formatElements(List<Reply> elements, String prefix, String suffix) {
    return elements.stream()
        .map(TestConnection::format)
        .collect(Collectors.joining(" ", prefix, suffix));
  }
}
