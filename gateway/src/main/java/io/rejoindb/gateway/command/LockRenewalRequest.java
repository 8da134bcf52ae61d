package io.rejoindb.gateway.command;

import static io.rejoindb.commands.spec.ScriptSyntax.FIRST_KEY_INDEX;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.commands.syntax.Numbers;
import io.rejoindb.gateway.ordering.ClientRequest;
import io.rejoindb.gateway.ordering.ReplicaCommands;
import io.rejoindb.gateway.ordering.SlotCommand;
import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The script with which Redisson 3.44 to 4.7 renews all locks of a client, as one script for each
 * lock. Redisson only logs a {@code CROSSSLOT}, after which the locks expire under their holders.
 * The script's iterations are independent, and each adds one element to its reply.
 */
final class LockRenewalRequest extends ClientRequest {
  private static final int MAX_SOURCE_BYTES = 2 << 10;

  /**
   * The forms of the script. The first argument is the lease, and those of each lock follow.
   *
   * @param keyCount the keys of one lock
   * @param hasHolderCount whether a lock's arguments are a count and as many holders, or one holder
   */
  private record Layout(String sourcePrefix, int keyCount, boolean hasHolderCount) {}

  private static final List<Layout> LAYOUTS =
      List.of(
          new Layout(
              "local result = {} for i = 1, #KEYS, 1 do if (redis.call('hexists', ", 1, false),
          new Layout("local result = {} local j = 1 for i = 1, #KEYS, 2 do ", 2, false),
          new Layout("local result = {} local argIdx = 2 for i = 1, #KEYS, 2 do ", 2, true));

  private final CommandSpec spec;
  private final List<byte[][]> commands;
  private final List<List<Reply>> elementsByLock;
  private final PartialResults results = new PartialResults();
  private int pendingCount;

  private LockRenewalRequest(CommandSpec spec, List<byte[][]> commands) {
    super(SEVERAL_SLOTS);
    this.spec = spec;
    this.commands = commands;
    elementsByLock = new ArrayList<>(Collections.nCopies(commands.size(), List.of()));
    pendingCount = commands.size();
  }

  /** Returns null unless {@code words}, which {@code spec} has validated, are such a script. */
  static @Nullable ClientRequest tryCreate(CommandSpec spec, byte[][] words) {
    if (!spec.getName().equals("eval") || words[1].length > MAX_SOURCE_BYTES) {
      return null;
    }
    String source = new String(words[1], ISO_8859_1);
    if (!source.contains("redis.call('pexpire', KEYS[i], ARGV[1])")
        || !source.endsWith(" end; return result;")) {
      return null;
    }
    return LAYOUTS.stream()
        .filter(layout -> source.startsWith(layout.sourcePrefix))
        .map(layout -> splitCommand(layout, List.of(words)))
        .filter(commands ->
            !commands.isEmpty()
                && commands.stream()
                    .allMatch(each -> spec.computeSlot(each) != CommandSpec.CROSS_SLOT))
        .findFirst()
        .map(commands -> new LockRenewalRequest(spec, commands))
        .orElse(null);
  }

  /** Returns an empty list if {@code words} do not have {@code layout}. */
  private static List<byte[][]> splitCommand(Layout layout, List<byte[]> words) {
    int leaseIndex = FIRST_KEY_INDEX + (int) Numbers.requireLong(words.get(FIRST_KEY_INDEX - 1));
    List<byte[]> head =
        List.of(
            words.get(0),
            words.get(1),
            ReplicaCommands.encodeWord(Integer.toString(layout.keyCount)));
    List<byte[][]> commands = new ArrayList<>();
    int keyIndex = FIRST_KEY_INDEX;
    int argumentIndex = leaseIndex + 1;
    while (keyIndex < leaseIndex && argumentIndex < words.size()) {
      long holderCount = layout.hasHolderCount ? Numbers.requireLong(words.get(argumentIndex)) : 0;
      if (holderCount < 0 || holderCount >= words.size() - argumentIndex) {
        return List.of();
      }
      int endIndex = argumentIndex + 1 + (int) holderCount;
      commands.add(
          Stream.of(
                  head,
                  words.subList(keyIndex, keyIndex + layout.keyCount),
                  List.of(words.get(leaseIndex)),
                  words.subList(argumentIndex, endIndex))
              .flatMap(Collection::stream)
              .toArray(byte[][]::new));
      keyIndex += layout.keyCount;
      argumentIndex = endIndex;
    }
    return keyIndex == leaseIndex && argumentIndex == words.size() ? commands : List.of();
  }

  @Override
  public boolean isWrite() {
    return spec.isWrite();
  }

  @Override
  protected void start() {
    for (int index = 0; index < commands.size(); index++) {
      int lockIndex = index;
      sendCommand(
          spec.computeSlot(commands.get(index)),
          SlotCommand.Kind.selectBatchable(isWrite()),
          commands.get(index),
          reply -> onReply(lockIndex, reply));
    }
  }

  private void onReply(int lockIndex, Reply reply) {
    results.recordReply(reply, isWrite());
    if (reply instanceof Reply.Array(List<Reply> elements)) {
      elementsByLock.set(lockIndex, elements);
    }
    if (--pendingCount == 0) {
      Reply error = results.findError();
      complete(
          error != null
              ? error
              : Reply.array(elementsByLock.stream().flatMap(List::stream).toList()));
    }
  }
}
