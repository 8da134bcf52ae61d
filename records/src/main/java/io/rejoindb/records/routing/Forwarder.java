package io.rejoindb.records.routing;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.LeaderHint;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.port.StandbyHint;
import io.rejoindb.platform.concurrent.TaskLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Forwards a former leader's requests to its standby, after one serving session. It redirects the
 * connections one by one, and then closes its link. See docs/handover.md. Thread-safe.
 */
public final class Forwarder {
  // These three times count from the end of the session.
  private static final long FIRST_REDIRECTION_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A process that is stopping remains a voter for slightly longer. */
  private static final long LAST_REDIRECTION_NANOS = TimeUnit.MILLISECONDS.toNanos(350);

  /** Ends before Jedis sends a request again, and before a stopping process ends its drain. */
  private static final long REPLY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1_900);

  /** How long replies are awaited from a successor that has itself been replaced. */
  private static final long LATE_REPLY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Its multiples, modulo 1, are evenly spread however many there are. */
  private static final double GOLDEN_RATIO = 1.618033988749895;

  /**
   * An ordered connection to the successor's {@link ForwardingReceiver}. Any thread may call it.
   */
  public interface Link {
    void sendRequest(ForwardedRequest request);

    void close();
  }

  private final MemberName name;
  private final GenerationId generation;
  private final StandbyHint successor;
  private final TaskLoop loop;
  private final Link link;
  private final long startNanos;

  // The monitor guards the fields below, and those of the streams.
  private final Map<ForwardingStream.Client, ForwardingStream> streamsByClient = new HashMap<>();
  private final List<ForwardingStream> streamsById = new ArrayList<>();

  /** The successor's term, once it is known to lead or to have this process's vote. */
  private @Nullable Term term;

  private boolean isTermOver;
  private boolean isVoter;
  private boolean isLinkOpen = true;

  /** Starts when the session of the process {@code name} has ended. */
  public Forwarder(
      MemberName name, GenerationId generation, StandbyHint successor, TaskLoop loop, Link link) {
    this.name = name;
    this.generation = generation;
    this.successor = successor;
    this.loop = loop;
    this.link = link;
    startNanos = loop.getNanos();
    // In two steps, so that the replies which arrived during a pause of this process are read.
    loop.scheduleTask(
        REPLY_TIMEOUT_NANOS - LATE_REPLY_TIMEOUT_NANOS,
        () -> loop.scheduleTask(LATE_REPLY_TIMEOUT_NANOS, this::finish));
  }

  /**
   * Must be called before any router learns of the change.
   *
   * @param membership null if the core has stopped
   */
  public synchronized void onViewChanged(
      boolean isServing, @Nullable LeaderHint leader, @Nullable Membership membership) {
    if (membership == null) {
      finish();
    } else if (term == null && isSuccessor(leader) && membership.isVoter(name, generation)) {
      term = requireNonNull(leader).term();
    } else if (term == null && (isServing || (leader != null && !leader.name().equals(name)))) {
      finish();
    } else if (term != null && !isTermOver && leader != null && leader.term().isAfter(term)) {
      isTermOver = true;
      loop.scheduleTask(isLinkOpen ? LATE_REPLY_TIMEOUT_NANOS : 0, this::finish);
    }
    isVoter = membership != null && membership.isVoter(name, generation);
  }

  public synchronized void onReply(ForwardedReply reply) {
    if (isLinkOpen) {
      streamsById.get(reply.streamId()).completeOldestRequest(reply.reply());
    }
  }

  /** Unanswered writes stay so until the successor's term is over, or until the timeout. */
  public synchronized void onLinkClosed() {
    isLinkOpen = false;
    for (ForwardingStream stream : streamsById) {
      if (isTermOver || !stream.hasUnansweredWrite()) {
        stream.abandonRequests(isTermOver);
      }
    }
  }

  /** Returns whether the forwarder needs no further call. */
  public synchronized boolean isFinished() {
    return !isLinkOpen && streamsById.isEmpty();
  }

  /** Returns the stream of {@code client}, or null if nothing more is forwarded. */
  public synchronized @Nullable ForwardingStream findStream(ForwardingStream.Client client) {
    return isLinkOpen ? streamsByClient.computeIfAbsent(client, this::addStream) : null;
  }

  /**
   * Returns the term for a request of the stream {@code streamId}, or null if it may send none now.
   */
  @Nullable Term findTerm(int streamId) {
    double fraction = ((streamId + 1) * GOLDEN_RATIO) % 1;
    double redirectionNanos =
        FIRST_REDIRECTION_NANOS + fraction * (LAST_REDIRECTION_NANOS - FIRST_REDIRECTION_NANOS);
    return isLinkOpen && isVoter && !isTermOver && loop.getNanos() - startNanos < redirectionNanos
        ? term
        : null;
  }

  GenerationId getGeneration() {
    return generation;
  }

  Link getLink() {
    return link;
  }

  private boolean isSuccessor(@Nullable LeaderHint leader) {
    return leader != null
        && leader.name().equals(successor.name())
        && leader.address().equals(successor.address());
  }

  private ForwardingStream addStream(ForwardingStream.Client client) {
    streamsById.add(new ForwardingStream(this, streamsById.size(), client));
    return streamsById.getLast();
  }

  private synchronized void finish() {
    isLinkOpen = false;
    streamsById.forEach(stream -> stream.abandonRequests(isTermOver));
    streamsById.clear();
    streamsByClient.clear();
    link.close();
  }
}
