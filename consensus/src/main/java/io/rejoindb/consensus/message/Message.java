package io.rejoindb.consensus.message;

import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.Latencies;
import io.rejoindb.consensus.model.Lineage;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.LogPrefix;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Term;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The body of an {@link Envelope}. */
public sealed interface Message {
  /** Asks for an {@link Announcement} that echoes {@code probeNumber}. */
  record Probe(long probeNumber) implements Message {}

  /**
   * The sender's report, sent on connecting, on change and periodically. To a leader, the report of
   * a process that holds no seat is a request to join.
   *
   * @param sequence increases with each announcement of the sender
   * @param probeNumber the probe that this answers, or 0
   * @param uptimeNanos how long the sender has run
   */
  record Announcement(long sequence, long probeNumber, Report report, long uptimeNanos)
      implements Message {}

  /** Shows a zombie the membership that supersedes it: a committed one, or a recovery's K. */
  record Supersession(MembershipEntry membership, boolean committed, LogPosition lastPosition)
      implements Message {}

  /** Tells a process that {@code seat} stays with the replacement of its volume. */
  record Dismissal(Seat seat) implements Message {}

  /** Asks for a vote in {@code term}. A pre-vote changes no state. */
  record VoteRequest(boolean preVote, Term term, LogPosition lastPosition) implements Message {}

  record VoteResponse(boolean preVote, Term term, boolean granted) implements Message {}

  /** Tells a caught-up voter to start an election at once. */
  record TimeoutNow() implements Message {}

  /** Replicates {@code entries} after {@code previous}. Without entries it is a heartbeat. */
  record Append(
      LogPosition previous,
      List<LogEntry> entries,
      LogIndex commitIndex,
      long readRound,
      @Nullable ClockProbe clockProbe)
      implements Message {}

  /**
   * Asks for a {@link ClockSample} in each later response.
   *
   * @param uptimeMicros the leader's monotonic time of sending
   * @param skewMicros how far the recipient's wall clock is ahead; null until it is measured
   * @param steadyOffsetMicros the agreed time minus the recipient's monotonic clock; null until it
   *     is measured, and before peer protocol 5
   */
  record ClockProbe(
      long uptimeMicros, @Nullable Long skewMicros, @Nullable Long steadyOffsetMicros) {}

  /**
   * A data member's wall clock, read after it received the probe with {@code probeUptimeMicros}.
   *
   * @param monotonicMicros its monotonic clock at that moment; null before peer protocol 5
   * @param steadyOffsetMicros that of the last probe that had one, from any leader
   */
  record ClockSample(
      long probeUptimeMicros,
      long wallMicros,
      @Nullable Long monotonicMicros,
      @Nullable Long steadyOffsetMicros) {
    /** Answers no probe. A witness, which has no wall clock, sends null instead. */
    public static final ClockSample NONE = new ClockSample(Long.MIN_VALUE, 0, null, null);
  }

  /**
   * A witness's counterpart of {@link Append}. A membership is null if the witness has it already.
   *
   * @param position of the leader's term and held by a majority of the data voters; null if none is
   * @param lineage see {@link io.rejoindb.consensus.model.WitnessRecord}
   */
  record WitnessUpdate(
      @Nullable LogPosition position,
      @Nullable MembershipEntry membership,
      LogIndex commitIndex,
      @Nullable MembershipEntry committedMembership,
      long readRound,
      @Nullable Lineage lineage)
      implements Message {}

  /**
   * Answers an {@link Append} or a {@link WitnessUpdate}.
   *
   * @param matchIndex the sender durably holds the leader's log up to here
   * @param readRound the highest round received in this term
   * @param mismatch set if the sender's log lacks the append's {@code previous}
   */
  record AppendResponse(
      LogIndex matchIndex,
      LogIndex commitIndex,
      long readRound,
      @Nullable Mismatch mismatch,
      @Nullable ClockSample clockSample)
      implements Message {}

  /** The rejected {@code previous} index, and the last position that may still match. */
  record Mismatch(LogIndex rejectedIndex, LogPosition hint) {}

  /**
   * Tells a process that lacks the leader's {@code base} to fetch a snapshot from {@code source}.
   */
  record SnapshotOffer(Peer source, LogPosition base) implements Message {}

  /**
   * Tells a process to fetch the entries up to {@code lastIndex} from {@code source}, which has
   * acknowledged them to the sender in this term and knows that they are committed.
   */
  record LogOffer(Peer source, LogIndex lastIndex) implements Message {}

  /**
   * A recovery's request to the process with {@code generation} for a promise in the sender's term.
   *
   * @param isTakeover whether suspended members replace a voter; never before peer protocol 5
   */
  record Prepare(GenerationId generation, LogPosition lastPosition, boolean isTakeover)
      implements Message {}

  /** Grants a {@link Prepare}. The report names the generation that was opened for it. */
  record Promise(Report report) implements Message {}

  /**
   * Asks a data member for a {@link Pong}, and gives it the sender's measurements.
   *
   * @param retransmissionNanos the delay from the packet loss towards the recipient
   */
  record Ping(long sendTime, long retransmissionNanos, Latencies latencies) implements Message {}

  record Pong(long sendTime) implements Message {}

  /** Asks a data member for the committed entries that follow {@code after}. */
  record LogRequest(LogPosition after, int maxByteCount) implements Message {}

  /** Answers a {@link LogRequest}, without entries if the sender's log lacks them. */
  record LogResponse(LogPosition after, List<LogEntry> entries) implements Message {}

  /**
   * Asks a process with a later log, donors included, for the entries that follow {@code after}.
   */
  record TailRequest(LogPosition after) implements Message {}

  /**
   * Answers a {@link TailRequest}, with entries that need not be committed.
   *
   * @param previous the position before {@code entries}: the last one at which the logs may match
   * @param entries empty if the sender has compacted them
   * @param end the sender's whole log
   */
  record TailResponse(
      LogPosition after, LogPosition previous, List<LogEntry> entries, LogPrefix end)
      implements Message {}
}
