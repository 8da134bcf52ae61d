package io.rejoindb.connection.session;

import static java.util.Objects.requireNonNull;

import io.rejoindb.commands.reply.ReplySizes;
import io.rejoindb.connection.metrics.CommandId;
import io.rejoindb.platform.memory.Reservation;
import io.rejoindb.resp.OverloadErrors;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespVersion;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One command of a connection, from its arrival until its reply is encoded. Confined to the
 * connection's event loop. A command that reads or writes records is a {@link RequestExchange}.
 */
public class Exchange {
  /** Covers this object, its reservations and a short reply. */
  public static final int OVERHEAD_BYTES = 256;

  /**
   * A local reply of up to this size is kept whatever the budget, which then stops the decoding.
   */
  private static final int GUARANTEED_REPLY_BYTES = 8 << 10;

  /** Makes the client's reply to {@code EXEC} from the reply to its data commands. */
  public interface ReplyMapper {
    /** Each reply that the mapper adds must pass through {@code localReplyReserver}. */
    Reply mapReply(Reply dataReply, UnaryOperator<Reply> localReplyReserver);
  }

  private @Nullable ReplyMapper replyMapper;
  private @Nullable Supplier<CompletableFuture<Reply>> futureReply;
  private @Nullable Reply reply;
  private RespVersion version = RespVersion.RESP2;
  private CommandId command = CommandId.UNKNOWN;
  private long arrivalNanos;
  private @Nullable Reservation reservation;
  private @Nullable Reservation replyReservation;
  private long localReplyBytes;
  private boolean isRefusal;
  private boolean isOrdered = true;
  private boolean isBarrier;
  private long sequenceNumber;

  Exchange(@Nullable ReplyMapper replyMapper) {
    this.replyMapper = replyMapper;
  }

  public static Exchange ofReply(Reply reply) {
    Exchange exchange = new Exchange(null);
    exchange.reply = reply;
    return exchange;
  }

  /** Answers a command that may be a write with {@code error}. See {@link #isRefusal}. */
  public static Exchange ofRefusal(Reply error) {
    Exchange exchange = ofReply(error);
    exchange.isRefusal = true;
    return exchange;
  }

  /** Creates an exchange whose reply another thread computes. The future must not fail. */
  public static Exchange ofFutureReply(CompletableFuture<Reply> futureReply) {
    Exchange exchange = ofOrderedReply(() -> futureReply);
    exchange.isOrdered = false;
    return exchange;
  }

  /** Like {@link #ofFutureReply}, but it starts only when the earlier exchanges have finished. */
  public static Exchange ofOrderedReply(Supplier<CompletableFuture<Reply>> futureReply) {
    Exchange exchange = new Exchange(null);
    exchange.futureReply = futureReply;
    return exchange;
  }

  /** Like {@link #ofOrderedReply}, and no later command is decoded until the reply is known. */
  public static Exchange ofBarrier(Supplier<CompletableFuture<Reply>> futureReply) {
    Exchange exchange = ofOrderedReply(futureReply);
    exchange.isBarrier = true;
    return exchange;
  }

  /** Creates the exchange of a transaction that has only local commands. */
  static Exchange ofLocalTransaction(ReplyMapper replyMapper) {
    Exchange exchange = new Exchange(replyMapper);
    exchange.reply = Reply.array();
    return exchange;
  }

  /**
   * Makes this the latest exchange of {@code session}, and the owner of {@code commandReservation}.
   */
  public final void admit(ClientSession session, long nowNanos, Reservation commandReservation) {
    session.recordCommand(command, nowNanos);
    takeReservation(session.getVersion(), nowNanos, commandReservation);
  }

  /** Like {@link #admit}, for a further exchange of a command that has been admitted. */
  public final void takeReservation(
      RespVersion replyVersion, long nowNanos, Reservation commandReservation) {
    version = replyVersion;
    arrivalNanos = nowNanos;
    reservation = commandReservation;
    if (reply != null) {
      reply = replyMapper != null ? mapReply(reply) : reserveLocalReply(reply);
    }
  }

  /** Frees the memory of the command and its reply. */
  public final void release() {
    releaseMemory(requireNonNull(reservation));
    reservation = null;
    releaseReplyReservation();
  }

  private void releaseReplyReservation() {
    if (replyReservation != null) {
      replyReservation.release();
      replyReservation = null;
    }
  }

  /** Releases {@code memory}, as soon as no other thread uses the command. */
  protected void releaseMemory(Reservation memory) {
    memory.release();
  }

  /** Lets no later command be decoded until the reply is known. */
  protected final void markBarrier() {
    isBarrier = true;
  }

  /** Returns whether the later commands must wait for this one. */
  public final boolean isPendingBarrier() {
    return isBarrier && reply == null;
  }

  /** Returns whether a future reply must wait for the earlier exchanges. */
  public final boolean isOrdered() {
    return isOrdered;
  }

  /**
   * Returns whether the command may be a write and was not executed, although it is valid. A back
   * end that leaves no hole in a pipeline refuses the writes behind it.
   */
  public final boolean isRefusal() {
    return isRefusal;
  }

  /** Returns whether the command is a write, or was refused before that was known. */
  public boolean mayBeWrite() {
    return isRefusal;
  }

  /** Starts to compute a future reply. Returns null if there is none, or if it has started. */
  public final @Nullable CompletableFuture<Reply> startFutureReply() {
    Supplier<CompletableFuture<Reply>> supplier = futureReply;
    futureReply = null;
    return supplier == null ? null : supplier.get();
  }

  /** Returns the reply if it is known. */
  public final @Nullable Reply findReply() {
    if (reply == null) {
      Reply dataReply = findDataReply();
      reply = dataReply == null ? null : mapReply(dataReply);
    }
    return reply;
  }

  /** Returns a reply that is kept outside this object, in memory that is reserved there. */
  protected @Nullable Reply findDataReply() {
    return null;
  }

  /**
   * Sets the reply of a command that had no effect, unless the exchange has been released. A reply
   * for which no memory is left becomes an error.
   */
  public final void setReply(Reply localReply) {
    if (reservation != null) {
      reply = reserveLocalReply(localReply);
    }
  }

  /**
   * Like {@link #setReply}, for the reply of another process. It is kept whatever the budget, since
   * the command may have had an effect, and passes through the mapper of a transaction.
   *
   * @param replyMemory the reservation of {@code dataReply}, which this exchange takes over; or
   *     null
   */
  public final void setReceivedReply(Reply dataReply, @Nullable Reservation replyMemory) {
    replyReservation = replyMemory;
    if (reservation == null) {
      releaseReplyReservation();
    } else {
      localReplyBytes = replyMemory == null ? ReplySizes.estimateHeapBytes(dataReply) : 0;
      reservation.forceResize(Math.max(reservation.getBytes(), localReplyBytes));
      reply = mapReply(dataReply);
    }
  }

  public final RespVersion getVersion() {
    return version;
  }

  public final CommandId getCommand() {
    return command;
  }

  /** Names the command for the statistics, and returns this exchange. */
  public final Exchange setCommand(CommandId id) {
    command = id;
    return this;
  }

  public final long getArrivalNanos() {
    return arrivalNanos;
  }

  /** Returns the number by which the back end orders the exchange, or 0 if it has set none. */
  public final long getSequenceNumber() {
    return sequenceNumber;
  }

  public final void setSequenceNumber(long number) {
    sequenceNumber = number;
  }

  private Reply mapReply(Reply dataReply) {
    ReplyMapper mapper = replyMapper;
    replyMapper = null;
    return mapper == null ? dataReply : mapper.mapReply(dataReply, this::reserveLocalReply);
  }

  /** Returns {@code localReply}, which takes over the memory of the arguments, or else an error. */
  private Reply reserveLocalReply(Reply localReply) {
    Reservation memory = requireNonNull(reservation);
    long replyBytes = ReplySizes.estimateHeapBytes(localReply);
    long neededBytes = Math.max(memory.getBytes(), localReplyBytes + replyBytes);
    if (neededBytes <= GUARANTEED_REPLY_BYTES || localReply.equals(Reply.OK)) {
      memory.forceResize(neededBytes);
    } else if (!memory.tryResize(neededBytes)) {
      return OverloadErrors.NO_REPLY_MEMORY;
    }
    localReplyBytes += replyBytes;
    return localReply;
  }
}
