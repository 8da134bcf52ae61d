package io.rejoindb.gateway.command;

import static io.rejoindb.gateway.ordering.ReplicaCommands.encodeWord;

import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.gateway.ordering.ClientRequest;
import io.rejoindb.gateway.ordering.Failures;
import io.rejoindb.gateway.ordering.SlotCommand;
import io.rejoindb.resp.Reply;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The keys that a connection watches for one transaction. {@code WATCH} reads a stamp of each key,
 * which changes with the key, and {@code EXEC} sends the stamps as conditions. No replica keeps any
 * state for it.
 */
final class WatchedKeys {
  private static final String FAILURE_MESSAGE =
      "EXECABORT Transaction discarded because WATCH has failed.";
  private static final Reply NOT_APPLIED =
      Failures.createNotApplied("the transaction was discarded because WATCH has failed");

  private static final byte[] READ_STAMPS = encodeWord("RJ.WATCH");
  private static final byte[] CONDITION = encodeWord("WATCH");
  static final int MAX_SIZE_BYTES = 4 << 20;

  /** Covers the stamp, the map entry and the prefix of a namespace. */
  private static final int KEY_OVERHEAD_BYTES = 256;

  /** The words of each key's condition, with the stamp of its first {@code WATCH}. */
  private final Map<ByteBuffer, List<byte[]>> conditionsByKey = new LinkedHashMap<>();

  private int slot = CommandSpec.NO_SLOT;
  private long sizeBytes;
  private int pendingCount;

  /** The error of the latest {@code WATCH} that has failed. */
  private @Nullable Reply error;

  /** Whether a {@code WATCH} has started over after {@link #error}, with no key being watched. */
  private boolean hasRestarted;

  int getSlot() {
    return slot;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  boolean isPending() {
    return pendingCount > 0;
  }

  /**
   * Returns the reply to an {@code EXEC} that must not run, because the keys of a failed {@code
   * WATCH} are not protected; or null.
   */
  @Nullable Reply findExecRefusal(boolean isWrite) {
    if (error == null) {
      // A library may have passed the connection on without UNWATCH, and repeats after a conflict.
      return hasRestarted ? Reply.NULL_ARRAY : null;
    }
    return isWrite && Failures.isFailure(error) ? NOT_APPLIED : Reply.error(FAILURE_MESSAGE);
  }

  /** Throws if a {@code WATCH} was invalid, as opposed to one that its group could not answer. */
  void checkNotRejected() {
    if (error != null && !Failures.isFailure(error)) {
      throw new CommandException(FAILURE_MESSAGE);
    }
  }

  /** Returns the memory that the client's {@code WATCH key...} takes until its transaction ends. */
  static long computeSize(byte[][] clientWords) {
    long byteCount = 0;
    for (int index = 1; index < clientWords.length; index++) {
      byteCount += KEY_OVERHEAD_BYTES + clientWords[index].length;
    }
    return byteCount;
  }

  /** Returns the request for {@code WATCH key...}, whose stored keys are in {@code keySlot}. */
  ClientRequest planWatch(byte[][] words, int keySlot, long addedBytes) {
    if (error != null && conditionsByKey.isEmpty() && !isPending()) {
      error = null;
      hasRestarted = true;
      slot = CommandSpec.NO_SLOT;
      sizeBytes = 0;
    }
    if (keySlot == CommandSpec.CROSS_SLOT || (slot != CommandSpec.NO_SLOT && slot != keySlot)) {
      throw recordRejection(RequestPlanner.createCrossSlotError());
    }
    if (sizeBytes + addedBytes > MAX_SIZE_BYTES) {
      throw recordRejection(
          new CommandException("ERR the watched keys exceed " + MAX_SIZE_BYTES + " bytes"));
    }
    slot = keySlot;
    sizeBytes += addedBytes;
    pendingCount++;
    byte[][] stampWords = words.clone();
    stampWords[0] = READ_STAMPS;
    return new SlotRequest(
        slot, SlotCommand.Kind.READ, stampWords, reply -> addStamps(words, reply));
  }

  /** Appends {@code WATCH key stamp} for each key. */
  void addConditions(List<byte[]> words) {
    conditionsByKey.values().forEach(words::addAll);
  }

  private CommandException recordRejection(CommandException rejection) {
    error = rejection.toReply();
    return rejection;
  }

  private Reply addStamps(byte[][] words, Reply reply) {
    pendingCount--;
    if (!(reply instanceof Reply.Array(List<Reply> stamps))) {
      error = reply;
      return reply;
    }
    for (int index = 1; index < words.length; index++) {
      byte[] stamp = ((Reply.Bulk) stamps.get(index - 1)).toBytes();
      conditionsByKey.putIfAbsent(
          ByteBuffer.wrap(words[index]), List.of(CONDITION, words[index], stamp));
    }
    return Reply.OK;
  }
}
