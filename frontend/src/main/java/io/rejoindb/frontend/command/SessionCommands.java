package io.rejoindb.frontend.command;

import io.rejoindb.connection.command.Errors;
import io.rejoindb.connection.command.LocalArguments;
import io.rejoindb.connection.command.LocalCommand;
import io.rejoindb.connection.command.LocalCommand.Kind;
import io.rejoindb.connection.session.Exchange;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.consensus.port.StandbyHint;
import io.rejoindb.frontend.state.ClientState;
import io.rejoindb.frontend.state.FrontendContext;
import io.rejoindb.frontend.state.LocalReplica;
import io.rejoindb.frontend.state.WatermarkPusher;
import io.rejoindb.records.execution.RollbackRecorder;
import io.rejoindb.records.keyspace.EntryMark;
import io.rejoindb.records.keyspace.Timeline;
import io.rejoindb.records.request.ClientWatermark;
import io.rejoindb.resp.Reply;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The commands with which a client checks whom it talks to, and learns who leads next. */
final class SessionCommands {
  private static final String SESSION = "rj.session";

  /** Only a leader's watermark is sure to cover the requests that another leader has executed. */
  private static final Reply FORWARDED_ERROR =
      Reply.error(
          "NOTAPPLIED this connection's requests were forwarded; ask the leader for the watermark");

  private static final int ACCEPTANCE_TIMEOUT_SECONDS = 3;

  private static final Pattern MILLISECONDS = Pattern.compile("\\d{1,12}");

  private SessionCommands() {}

  static List<LocalCommand<ClientState>> createCommands() {
    return List.of(
        LocalCommand.create(SESSION, -2, Kind.NO_TRANSACTION, SessionCommands::executeSession),
        LocalCommand.create(
            "rj.standby", 1, Kind.NO_TRANSACTION, (client, _) -> executeStandby(client)),
        LocalCommand.create(
            "multi", 1, Kind.TRANSACTION_CONTROL, (client, _) -> executeMulti(client)),
        LocalCommand.create("rj.elapsed", 2, Kind.NO_TRANSACTION, SessionCommands::executeElapsed),
        LocalCommand.create(
            "rj.deadline", 3, Kind.NO_TRANSACTION, SessionCommands::executeDeadline),
        new LocalCommand<ClientState>(
                "rj.acceptloss", 1, Kind.NO_TRANSACTION, (client, _) -> executeAcceptLoss(client))
            .requireAdministrator(),
        new LocalCommand<>(
            "rj.watermark", 1, Kind.NO_TRANSACTION, (client, _) -> executeWatermark(client)));
  }

  /** {@code RJ.SESSION cluster-id [group [history-id epoch index]]}. */
  private static Reply executeSession(ClientState client, LocalArguments arguments) {
    int wordCount = arguments.getCount();
    if (wordCount != 2 && wordCount != 3 && wordCount != 6) {
      return Errors.createWrongArity(SESSION);
    }
    try {
      Reply mismatch = findMismatch(client.getContext(), arguments);
      client
          .getSessionCheck()
          .resetCheck(
              mismatch == null && wordCount == 6 ? parseWatermark(arguments) : null, mismatch);
      client.restartWatermarkPushes();
      return mismatch != null ? mismatch : Reply.OK;
    } catch (IllegalArgumentException e) {
      return Reply.error("ERR expected RJ.SESSION cluster-id [group [history-id epoch index]]");
    }
  }

  private static @Nullable Reply findMismatch(FrontendContext context, LocalArguments arguments) {
    if (!arguments.getKeyword(1).equals(context.clusterId().toString())) {
      return Reply.error("WRONGCLUSTER this replica belongs to cluster " + context.clusterId());
    }
    GroupId group = context.topology().getOwnGroup();
    if (arguments.getCount() > 2 && Integer.parseInt(arguments.getKeyword(2)) != group.value()) {
      return Reply.error("WRONGGROUP this replica belongs to group " + group);
    }
    return null;
  }

  private static ClientWatermark parseWatermark(LocalArguments arguments) {
    String[] parts = arguments.getKeyword(3).split("\\.", -1);
    if (parts.length != 1 && parts.length != 3) {
      throw new IllegalArgumentException("history-id has " + parts.length + " parts");
    }
    return new ClientWatermark(
        new HistoryId(UUID.fromString(parts[0])),
        Integer.parseInt(arguments.getKeyword(4)),
        new LogIndex(Long.parseLong(arguments.getKeyword(5))),
        parts.length == 1
            ? EntryMark.NONE
            : new EntryMark(Long.parseLong(parts[1]), Long.parseLong(parts[2])));
  }

  /** Deletes the group's proof of a rollback. */
  private static Exchange executeAcceptLoss(ClientState client) {
    RollbackRecorder recorder = client.getContext().requests().findRollbackRecorder();
    if (recorder == null) {
      return Exchange.ofReply(Reply.error("NOTAPPLIED this replica does not lead its group"));
    }
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    recorder.setError(null, () -> reply.complete(Reply.OK));
    return Exchange.ofFutureReply(
        reply.completeOnTimeout(
            Reply.error("UNKNOWNOUTCOME the group has not committed the acceptance"),
            ACCEPTANCE_TIMEOUT_SECONDS,
            TimeUnit.SECONDS));
  }

  private static Reply executeMulti(ClientState client) {
    client.startCall();
    return client.getTransaction().begin();
  }

  /** {@code RJ.ELAPSED milliseconds}. */
  private static Reply executeElapsed(ClientState client, LocalArguments arguments) {
    String millis = arguments.getKeyword(1);
    if (!millis.matches("\\d{1,18}")) {
      return Reply.error("ERR expected RJ.ELAPSED milliseconds, with an integer of at least 0");
    }
    client.getDeliveryDelay().recordElapsedTime(Long.parseLong(millis));
    return Reply.OK;
  }

  private static Reply executeDeadline(ClientState client, LocalArguments arguments) {
    String clientMillis = arguments.getKeyword(1);
    String deadlineMillis = arguments.getKeyword(2);
    if (!MILLISECONDS.matcher(clientMillis).matches()
        || !MILLISECONDS.matcher(deadlineMillis).matches()) {
      return Reply.error(
          "ERR expected RJ.DEADLINE time deadline, in milliseconds of up to 12 digits");
    }
    client
        .getStartDeadline()
        .setDeadline(Long.parseLong(clientMillis), Long.parseLong(deadlineMillis));
    return Reply.OK;
  }

  private static Reply executeStandby(ClientState client) {
    client.markFollowingStandby();
    LocalReplica replica = client.getContext().replica();
    StandbyHint standby = replica.findStandby();
    return standby == null || standby.isSelf() || replica.findSession() == null
        ? Reply.NULL
        : Reply.bulk(standby.address().host() + ":" + standby.address().port());
  }

  private static Exchange executeWatermark(ClientState client) {
    FrontendContext context = client.getContext();
    ClientWatermark seen = client.getSessionCheck().findWatermark();
    boolean includesRanges = client.getGroupRedirects().namesGroups();
    return Exchange.ofOrderedReply(() ->
        client.hasForwardedRequest() && context.requests().findTimeline() == null
            ? CompletableFuture.completedFuture(FORWARDED_ERROR)
            : fetchWatermarkReply(context, seen, includesRanges));
  }

  /** Reads the ranges first, so that the position covers their acquisition. */
  private static CompletableFuture<Reply> fetchWatermarkReply(
      FrontendContext context, @Nullable ClientWatermark seen, boolean includesRanges) {
    List<Reply> rangeFields = includesRanges ? List.of(formatServedRanges(context)) : List.of();
    return context
        .replica()
        .fetchWatermark()
        .thenApply(watermark ->
            Reply.array(
                Stream.concat(streamPositionFields(context, watermark, seen), rangeFields.stream())
                    .toList()));
  }

  private static Reply formatServedRanges(FrontendContext context) {
    return WatermarkPusher.formatRanges(context.requests().listServedRanges());
  }

  /** The client keeps the mark that it has {@code seen}, unless this process has led with it. */
  private static Reply formatHistory(
      FrontendContext context, HistoryId historyId, @Nullable ClientWatermark seen) {
    Timeline timeline = context.requests().findLatestTimeline(historyId);
    EntryMark seenMark =
        seen != null && seen.historyId().equals(historyId) ? seen.mark() : EntryMark.NONE;
    EntryMark mark = timeline != null && timeline.contains(seenMark) ? timeline.last() : seenMark;
    return WatermarkPusher.formatHistory(historyId, mark);
  }

  private static Stream<Reply> streamPositionFields(
      FrontendContext context, Optional<Watermark> watermark, @Nullable ClientWatermark seen) {
    return Stream.of(
        Reply.bulk(context.clusterId().toString()),
        Reply.integer(context.topology().getOwnGroup().value()),
        watermark.map(value -> formatHistory(context, value.historyId(), seen)).orElse(Reply.NULL),
        Reply.integer(watermark.map(Watermark::epoch).orElse(0)),
        Reply.integer(watermark.map(value -> value.position().index().value()).orElse(0L)));
  }
}
