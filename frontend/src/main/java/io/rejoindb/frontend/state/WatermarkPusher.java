package io.rejoindb.frontend.state;

import io.rejoindb.config.SlotAssignment;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.connection.session.PushMessage;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.records.execution.session.CommittedState;
import io.rejoindb.records.keyspace.EntryMark;
import io.rejoindb.records.keyspace.Timeline;
import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Tells one connection the group's committed position before each reply that may depend on a later
 * one than it was told. So its client's watermark covers every reply, however busy the connection.
 *
 * <pre>
 * &gt;["watermark", group, history-id, epoch, index, slot ranges if they have changed]
 * </pre>
 */
public final class WatermarkPusher {
  private static final Reply KIND = Reply.bulk("watermark");

  private final FrontendContext context;
  private @Nullable LogIndex sentIndex;
  private @Nullable Timeline sentTimeline;
  private @Nullable SlotOwnership sentOwnership;

  WatermarkPusher(FrontendContext context) {
    this.context = context;
  }

  /** Returns the history id and a mark, as text that is opaque to clients. */
  public static Reply formatHistory(HistoryId historyId, EntryMark mark) {
    return Reply.bulk(
        historyId + (mark.isPresent() ? "." + mark.writerId() + "." + mark.number() : ""));
  }

  public static Reply formatRanges(List<SlotAssignment> ranges) {
    return Reply.bulk(
        ranges.stream()
            .map(range -> range.slots() + ":" + range.epoch().toLong())
            .collect(Collectors.joining(",")));
  }

  /** Returns the message that must precede a reply that is known now, or null if none must. */
  @SuppressWarnings("ReferenceEquality") // An unchanged value is the same object.
  public @Nullable Reply pollMessage() {
    CommittedState state = context.requests().findLatestCommittedState();
    if (state == null) {
      return null;
    }
    SlotOwnership ownership = state.findOwnership();
    Timeline timeline = state.findTimeline();
    LogIndex index = state.getIndex();
    if (index == sentIndex && timeline == sentTimeline && ownership == sentOwnership) {
      return null;
    }
    List<Reply> fields =
        new ArrayList<>(
            List.of(
                KIND,
                Reply.integer(context.topology().getOwnGroup().value()),
                formatHistory(
                    state.getHistory().id(), timeline == null ? EntryMark.NONE : timeline.last()),
                Reply.integer(state.getHistory().epoch()),
                Reply.integer(index.value())));
    if (ownership != sentOwnership) {
      fields.add(formatRanges(CommittedState.listServedRanges(ownership)));
    }
    sentIndex = index;
    sentTimeline = timeline;
    sentOwnership = ownership;
    return PushMessage.encodeInAllVersions(Reply.array(fields));
  }
}
