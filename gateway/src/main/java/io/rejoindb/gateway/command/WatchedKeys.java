package io.rejoindb.gateway.command;

import static io.rejoindb.gateway.ordering.ReplicaCommands.encodeWord;

import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.gateway.ordering.ClientRequest;
import io.rejoindb.gateway.ordering.SlotCommand;
import io.rejoindb.resp.Reply;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The keys that a connection watches for one transaction. {@code WATCH} reads a stamp of each key,
 * which changes with the key, and {@code EXEC} sends the stamps as conditions. No replica keeps any
 * state for it.
 */
final class WatchedKeys {
  static final String FAILURE_MESSAGE = "EXECABORT Transaction discarded because WATCH has failed.";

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
  private boolean hasFailed;

  int getSlot() {
    return slot;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  boolean isPending() {
    return pendingCount > 0;
  }

  /** Returns whether a {@code WATCH} got an error, so that its keys are not protected. */
  boolean hasFailed() {
    return hasFailed;
  }

  void checkNotFailed() {
    if (hasFailed) {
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
    if (keySlot == CommandSpec.CROSS_SLOT || (slot != CommandSpec.NO_SLOT && slot != keySlot)) {
      hasFailed = true;
      throw RequestPlanner.createCrossSlotError();
    }
    if (sizeBytes + addedBytes > MAX_SIZE_BYTES) {
      hasFailed = true;
      throw new CommandException("ERR the watched keys exceed " + MAX_SIZE_BYTES + " bytes");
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

  private Reply addStamps(byte[][] words, Reply reply) {
    pendingCount--;
    if (!(reply instanceof Reply.Array(List<Reply> stamps))) {
      hasFailed = true;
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
