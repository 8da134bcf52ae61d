package io.rejoindb.consensus.replication;

import static io.rejoindb.consensus.model.Invariants.checkInvariant;

import io.rejoindb.consensus.clock.FollowerClock;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.state.Timers;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A leader's knowledge of one connected process, in one term. */
public final class Progress {
  private static final int MAX_IN_FLIGHT_BYTE_COUNT = 8 << 20;
  private static final int MAX_IN_FLIGHT_APPEND_COUNT = 512;

  /** Only a single entry makes an append this large. */
  private static final int LARGE_APPEND_BYTE_COUNT = 1 << 20;

  private record InFlightAppend(LogIndex lastIndex, long byteCount) {}

  private final Timers timers;
  private final Timing timing;
  private final Peer peer;
  private final long startTime;
  private final Deque<InFlightAppend> inFlightAppends = new ArrayDeque<>();
  private final LagCredit lagCredit;
  private final CopyDelegation delegation;
  private final FollowerClock clock = new FollowerClock();
  private Report report;

  /** The generation that the process answers with in this term; null until it has answered. */
  private @Nullable GenerationId generation;

  private long lastResponseTime;
  private LogIndex matchIndex = LogIndex.ZERO;
  private LogIndex commitIndex = LogIndex.ZERO;
  private LogIndex nextIndex;
  private long inFlightByteCount;
  private long requestedReadRound;
  private long confirmedReadRound;

  /** While probing, the leader sends no entries: it is looking for the end of the common prefix. */
  private boolean probing = true;

  /** The leader's uptime when probing last ended. */
  private long streamStartMicros = Long.MIN_VALUE;

  private boolean needsSnapshot;
  private boolean reading;
  private boolean deferred;
  private boolean messageDue = true;
  private LogIndex catchUpTarget = LogIndex.ZERO;
  private long catchUpStartTime = Timers.MIN_TIME;
  private boolean caughtUp;

  Progress(Timers timers, Peer peer, Report report, LogIndex lastIndex) {
    this.timers = timers;
    this.timing = timers.getTiming();
    this.peer = peer;
    this.startTime = timers.now();
    this.report = report;
    this.lagCredit = new LagCredit(timers, timing);
    this.delegation = new CopyDelegation(timers);
    this.nextIndex = lastIndex.next();
    this.lastResponseTime = timers.now();
    startCatchUpRound(lastIndex);
  }

  public Peer getPeer() {
    return peer;
  }

  public Report getReport() {
    return report;
  }

  public @Nullable GenerationId getGeneration() {
    return generation;
  }

  public LogIndex getMatchIndex() {
    return matchIndex;
  }

  public long getConfirmedReadRound() {
    return confirmedReadRound;
  }

  public FollowerClock getClock() {
    return clock;
  }

  public boolean isWitness() {
    return report.kind() == MemberKind.WITNESS;
  }

  /**
   * Returns whether the process has answered with exactly the generation that {@code seat} names.
   */
  public boolean holds(Seat seat) {
    return generation != null && peer.name().equals(seat.name()) && seat.isHeldBy(generation);
  }

  /** Like {@link #holds}, but relies on the report until the process has answered. */
  boolean mayHold(Seat seat) {
    return generation == null ? seat.isHeldBy(report.generation()) : holds(seat);
  }

  /** Returns whether the process has answered, or was first asked, within the election timeout. */
  public boolean isAlive() {
    return timers.now() - lastResponseTime < timing.electionTimeout();
  }

  /** Returns whether the leader can expect the process to store and acknowledge entries. */
  public boolean isResponsive() {
    return generation != null
        && isAlive()
        && !report.has(Report.Flag.LEAVING)
        && !report.has(Report.Flag.STALLED);
  }

  /** Returns whether it is responsive, and need not install a snapshot before the next entry. */
  public boolean canAcknowledge() {
    return isResponsive() && !needsSnapshot;
  }

  /** Returns whether the process trails the leader by less than an election timeout. */
  public boolean isCaughtUp() {
    return isWitness() || (caughtUp && !timers.isDue(catchUpStartTime + timing.electionTimeout()));
  }

  public boolean isReceivingLargeEntry() {
    return !inFlightAppends.isEmpty()
        && inFlightAppends.getFirst().byteCount() > LARGE_APPEND_BYTE_COUNT;
  }

  public boolean wasSent(LogIndex index) {
    return !probing && nextIndex.isAfter(index);
  }

  /** Makes the next message carry {@code round}, and has one sent in this pass. */
  public void requestReadRound(long round) {
    if (round > requestedReadRound) {
      requestedReadRound = round;
      messageDue = true;
    }
  }

  /** Has a message sent in this pass even if there are no entries for it. */
  public void requestMessage() {
    messageDue = true;
  }

  void setReport(Report latest) {
    report = latest;
  }

  /** Returns when this leader began to follow the process. */
  long getStartTime() {
    return startTime;
  }

  LagCredit getLagCredit() {
    return lagCredit;
  }

  CopyDelegation getDelegation() {
    return delegation;
  }

  LogIndex getNextIndex() {
    return nextIndex;
  }

  public LogIndex getCommitIndex() {
    return commitIndex;
  }

  long getRequestedReadRound() {
    return requestedReadRound;
  }

  long getLastResponseTime() {
    return lastResponseTime;
  }

  boolean isProbing() {
    return probing;
  }

  public boolean needsSnapshot() {
    return needsSnapshot;
  }

  void setReading(boolean readPending) {
    reading = readPending;
  }

  /** Returns whether it is the {@link SpareVoter}, and its entries wait for the next batch. */
  public boolean isDeferred() {
    return deferred;
  }

  void setDeferred(boolean isDeferred) {
    deferred = isDeferred;
  }

  boolean takeMessageDue() {
    boolean due = messageDue;
    messageDue = false;
    return due;
  }

  boolean canSendEntries() {
    return !probing
        && !reading
        && !deferred
        && !delegation.checkCopy(matchIndex)
        && inFlightByteCount < MAX_IN_FLIGHT_BYTE_COUNT
        && inFlightAppends.size() < MAX_IN_FLIGHT_APPEND_COUNT;
  }

  void recordSent(List<LogEntry> entries) {
    long byteCount = 0;
    for (LogEntry entry : entries) {
      byteCount += entry.estimateByteCount();
    }
    inFlightAppends.addLast(new InFlightAppend(entries.getLast().index(), byteCount));
    inFlightByteCount += byteCount;
    nextIndex = entries.getLast().index().next();
    messageDue = false;
  }

  void recordResponse(
      GenerationId responseGeneration, Message.AppendResponse response, LogIndex lastIndex) {
    checkInvariant(
        generation == null || generation.equals(responseGeneration),
        "a process has one generation in a term",
        peer);
    generation = responseGeneration;
    lastResponseTime = timers.now();
    confirmedReadRound = Math.max(confirmedReadRound, response.readRound());
    commitIndex = commitIndex.max(response.commitIndex());
    matchIndex = matchIndex.max(response.matchIndex().min(lastIndex));
    if (matchIndex.isAtLeast(nextIndex)) {
      lagCredit.recordAcknowledgement(
          delegation.estimateCopiedBytes(matchIndex.next().value() - nextIndex.value()));
      nextIndex = matchIndex.next();
    }
    while (!inFlightAppends.isEmpty()
        && matchIndex.isAtLeast(inFlightAppends.getFirst().lastIndex())) {
      long byteCount = inFlightAppends.removeFirst().byteCount();
      inFlightByteCount -= byteCount;
      lagCredit.recordAcknowledgement(byteCount);
    }
    if (matchIndex.isAtLeast(catchUpTarget)) {
      caughtUp =
          matchIndex.equals(lastIndex)
              || timers.now() - catchUpStartTime < timing.electionTimeout();
      startCatchUpRound(lastIndex);
    }
  }

  private void startCatchUpRound(LogIndex lastIndex) {
    catchUpTarget = lastIndex;
    catchUpStartTime = timers.now();
  }

  /** Sends entries from {@code firstIndex} on without a probe. A mismatch starts one. */
  void startStreamingAt(LogIndex firstIndex) {
    nextIndex = firstIndex;
    startStreaming(Long.MIN_VALUE);
  }

  void startStreaming(long uptimeMicros) {
    if (probing) {
      streamStartMicros = uptimeMicros;
    }
    probing = false;
    needsSnapshot = false;
  }

  /**
   * Returns whether {@code response} answers an append from before probing last ended. Its mismatch
   * is obsolete, and would retransmit the window once more.
   */
  boolean precedesStream(Message.AppendResponse response) {
    Message.ClockSample sample = response.clockSample();
    return sample != null
        && !sample.equals(Message.ClockSample.NONE)
        && sample.probeUptimeMicros() < streamStartMicros;
  }

  /**
   * Asks next whether the process holds {@code previousIndex}. A repeat waits for the heartbeat.
   */
  void startProbing(LogIndex previousIndex, boolean snapshotNeeded) {
    LogIndex newNextIndex = previousIndex.max(matchIndex).next();
    messageDue |= !probing || !newNextIndex.equals(nextIndex);
    nextIndex = newNextIndex;
    probing = true;
    needsSnapshot = snapshotNeeded;
    inFlightAppends.clear();
    inFlightByteCount = 0;
  }
}
