package io.rejoindb.consensus.replication;

import io.rejoindb.consensus.clock.LocalClock;
import io.rejoindb.consensus.log.ReplicatedLog;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.port.ReplicaStorage;
import io.rejoindb.consensus.state.Messenger;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.state.Timer;
import io.rejoindb.consensus.state.Timers;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Streams the leader's log to the data members, pipelined within a window for each. */
public final class Replicator {
  private static final int MAX_READ_BYTE_COUNT = 1 << 20;

  /** Neither side hears from the other while one append is in transit on a slow link. */
  private static final int MAX_APPEND_BYTE_COUNT = 64 << 10;

  /** Acknowledgements must be frequent enough for {@link LagCredit} to measure their rate. */
  private static final int MIN_APPENDS_PER_MAX_LAG = 16;

  /** The time in which a receiver's process can start a fetch from its previous source. */
  private static final int SOURCE_ROTATION_ELECTION_TIMEOUTS = 20;

  private final ReplicaState state;
  private final Timers timers;
  private final Messenger messenger;
  private final ReplicaStorage storage;
  private final RandomGenerator random;
  private final Timing timing;
  private final ReplicatedLog log;
  private final ProgressTable followers;
  private final LocalClock clock;
  private final Predicate<Peer> isDegraded;
  private final Term term;
  private final int maxAppendByteCount;

  /** The source that was first offered to each member that still needs a snapshot. */
  private final Map<MemberName, MemberName> snapshotSources = new HashMap<>();

  /** The offers to the latest process of each such member. */
  private final Map<MemberName, Offers> snapshotOffers = new HashMap<>();

  private record Offers(Peer receiver, long startTime, int offerCount) {}

  private final Timer heartbeatTimer;
  private @Nullable LogIndex retainedIndex;
  private long lastStandbyHeartbeatTime;

  public Replicator(
      ReplicaState state,
      Timers timers,
      Messenger messenger,
      ReplicaStorage storage,
      RandomGenerator random,
      ReplicatedLog log,
      ProgressTable followers,
      LocalClock clock,
      Predicate<Peer> isDegraded) {
    this.state = state;
    this.timers = timers;
    this.heartbeatTimer = timers.createTimer();
    this.messenger = messenger;
    this.storage = storage;
    this.random = random;
    this.timing = timers.getTiming();
    this.log = log;
    this.followers = followers;
    this.clock = clock;
    this.isDegraded = isDegraded;
    this.term = state.getTerm();
    this.maxAppendByteCount =
        Math.clamp(timing.maxLagByteCount() / MIN_APPENDS_PER_MAX_LAG, 1, MAX_APPEND_BYTE_COUNT);
  }

  public void onResponse(
      Progress progress, GenerationId generation, Message.AppendResponse response) {
    progress.recordResponse(generation, response, log.getLastIndex());
    Message.Mismatch mismatch = response.mismatch();
    if (mismatch == null) {
      progress.startStreaming(clock.getUptimeMicros());
      snapshotSources.remove(progress.getPeer().name());
      snapshotOffers.remove(progress.getPeer().name());
    } else if (progress.isProbing()
        ? mismatch.rejectedIndex().next().equals(progress.getNextIndex())
        : mismatch.rejectedIndex().isAtLeast(progress.getMatchIndex())
            && !progress.precedesStream(response)) {
      onMismatch(progress, mismatch.hint());
    }
  }

  private void onMismatch(Progress progress, LogPosition hint) {
    LogPosition possibleMatch = log.findPossibleMatch(hint);
    if (possibleMatch != null) {
      progress.startProbing(possibleMatch.index(), false);
    } else {
      progress.startProbing(log.getBase().index(), true);
      MemberName receiver = progress.getPeer().name();
      Peer source =
          chooseSnapshotSource(snapshotSources.get(receiver), recordOffer(progress.getPeer()));
      snapshotSources.putIfAbsent(receiver, source.name());
      messenger.send(progress.getPeer(), new Message.SnapshotOffer(source, log.getBase()));
    }
  }

  private Offers recordOffer(Peer receiver) {
    Offers previous = snapshotOffers.get(receiver.name());
    Offers offers =
        previous != null && previous.receiver.equals(receiver)
            ? new Offers(receiver, previous.startTime, previous.offerCount + 1)
            : new Offers(receiver, timers.now(), 1);
    snapshotOffers.put(receiver.name(), offers);
    return offers;
  }

  /**
   * Prefers a follower, so that the transfer does not load the leader's disk and network, and among
   * them {@code previousSource}, from which an interrupted transfer resumes. One that is degraded,
   * for example by an apply backlog, would be slow.
   *
   * <p>A receiver does not report a failed fetch, but ignores offers during a fetch. So the later
   * {@code offers} name the sources in round-robin order.
   */
  private Peer chooseSnapshotSource(@Nullable MemberName previousSource, Offers offers) {
    List<Progress> sources = listSources();
    long rotationDelay = SOURCE_ROTATION_ELECTION_TIMEOUTS * timing.electionTimeout();
    if (!sources.isEmpty() && timers.now() - offers.startTime > rotationDelay) {
      return sources.get(Math.floorMod(offers.offerCount, sources.size())).getPeer();
    }
    for (Progress source : sources) {
      if (source.getPeer().name().equals(previousSource)) {
        return source.getPeer();
      }
    }
    return sources.isEmpty()
        ? state.getSelf()
        : sources.get(random.nextInt(sources.size())).getPeer();
  }

  public void tick() {
    if (!heartbeatTimer.isRunning()) {
      long interval = timing.heartbeatInterval();
      heartbeatTimer.start(interval);
      lastStandbyHeartbeatTime = Timers.MIN_TIME;
      followers.getAll().forEach(progress -> requestHeartbeat(progress, interval));
      // A small store retains less log than even a caught-up follower may lack.
      retainLog(
          followers.getAll().stream()
              .filter(progress -> !progress.isWitness())
              .map(progress -> progress.getMatchIndex().max(log.getBase().index()).next())
              .min(Comparator.naturalOrder())
              .orElse(null));
    }
  }

  /** Gives {@code standby} twice the heartbeats, so that its timeout can be shorter. */
  public void requestStandbyHeartbeat(Progress standby) {
    long interval = timing.heartbeatInterval() / 2;
    if (timers.isDue(lastStandbyHeartbeatTime + interval)) {
      lastStandbyHeartbeatTime = timers.now();
      requestHeartbeat(standby, interval);
    }
    timers.schedulePass(lastStandbyHeartbeatTime + interval);
  }

  private void requestHeartbeat(Progress progress, long interval) {
    if (progress.isWitness() || timers.isDue(progress.getLastResponseTime() + interval / 2)) {
      progress.requestMessage();
    }
  }

  /** Sends what is due, and returns up to where every streaming follower has been sent the log. */
  public LogIndex flush() {
    LogIndex sentIndex = log.getLastIndex();
    for (Progress progress : followers.getAll()) {
      if (!progress.isWitness()) {
        replicateTo(progress);
        if (!progress.isProbing() && progress.isAlive()) {
          sentIndex = sentIndex.min(progress.getNextIndex().previous());
        }
      }
    }
    return sentIndex;
  }

  private void retainLog(@Nullable LogIndex firstIndex) {
    if (!Objects.equals(firstIndex, retainedIndex)) {
      retainedIndex = firstIndex;
      storage.retainLog(firstIndex);
    }
  }

  private void replicateTo(Progress progress) {
    if (log.getBase().index().isAtLeast(progress.getNextIndex())) {
      progress.startProbing(log.getBase().index(), progress.needsSnapshot());
    }
    while (progress.canSendEntries() && log.getLastIndex().isAtLeast(progress.getNextIndex())) {
      List<LogEntry> entries =
          log.getCachedEntries(progress.getNextIndex(), log.getLastIndex(), maxAppendByteCount);
      if (!entries.isEmpty()) {
        progress.getDelegation().resetOwnReads();
        sendAppend(progress, entries);
      } else if (progress.getDelegation().isOfferDue()
          && followers.getRole(progress) != Role.VOTER) {
        offerLog(progress);
      } else {
        readEntriesFor(progress);
      }
    }
    if (progress.takeMessageDue()) {
      sendAppend(progress, List.of());
    }
  }

  private void offerLog(Progress receiver) {
    Message.LogOffer offer = receiver.getDelegation().startCopy(receiver, listSources());
    if (offer != null) {
      messenger.send(receiver.getPeer(), offer);
    }
  }

  private List<Progress> listSources() {
    return followers.listResponsiveVoters().stream()
        .filter(voter ->
            !voter.isWitness()
                && voter.isCaughtUp()
                && !isDegraded.test(voter.getPeer())
                && voter.getCommitIndex().isAtLeast(log.getBase().index()))
        .toList();
  }

  private void readEntriesFor(Progress progress) {
    LogIndex firstIndex = progress.getNextIndex();
    progress.setReading(true);
    log.readEntries(
        firstIndex,
        log.getLastIndex(),
        Math.clamp(timing.maxLagByteCount() / MIN_APPENDS_PER_MAX_LAG, 1, MAX_READ_BYTE_COUNT),
        entries -> {
          progress.setReading(false);
          boolean stillDue =
              state.getTerm().equals(term)
                  && state.isLeader()
                  && progress.canSendEntries()
                  && progress.getNextIndex().equals(firstIndex)
                  && firstIndex.isAfter(log.getBase().index());
          if (stillDue) {
            sendAppends(progress, entries);
          }
        });
  }

  /** Splits {@code entries} after each one that reaches {@link #maxAppendByteCount}. */
  private void sendAppends(Progress progress, List<LogEntry> entries) {
    int startIndex = 0;
    long byteCount = 0;
    for (int endIndex = 1; endIndex <= entries.size(); endIndex++) {
      byteCount += entries.get(endIndex - 1).estimateByteCount();
      if (byteCount >= maxAppendByteCount || endIndex == entries.size()) {
        sendAppend(progress, entries.subList(startIndex, endIndex));
        progress.getDelegation().recordOwnRead(byteCount, endIndex - startIndex);
        startIndex = endIndex;
        byteCount = 0;
      }
    }
  }

  private void sendAppend(Progress progress, List<LogEntry> entries) {
    LogPosition previous = log.getPosition(progress.getNextIndex().previous());
    messenger.send(
        progress.getPeer(),
        new Message.Append(
            previous,
            entries,
            log.getCommitIndex(),
            progress.getRequestedReadRound(),
            progress.getClock().createProbe(clock)));
    if (!entries.isEmpty()) {
      progress.recordSent(entries);
    }
  }
}
