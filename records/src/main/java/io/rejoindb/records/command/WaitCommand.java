package io.rejoindb.records.command;

import io.rejoindb.commands.spec.BlockingCall;
import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.commands.spec.CommandSpecs;
import io.rejoindb.records.handler.Command;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.type.ValueType;
import io.rejoindb.records.type.list.ListType;
import io.rejoindb.records.type.sortedset.SortedSetType;
import io.rejoindb.records.type.stream.StreamWaits;
import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The read within {@code RJ.WAIT}. It replies whether a blocked command may succeed now, followed
 * by the words that replace that command's last ones.
 */
public final class WaitCommand {
  /** Is in no table, so a request with it is not forwarded: its waiter is local. */
  private static final CommandSpec SPEC =
      CommandSpec.createBuilder(CommandSpecs.WAIT.getName(), "record", 2).build();

  private WaitCommand() {}

  /**
   * Creates the read for {@code call}, which is null if the waiter was removed.
   *
   * @param eligibleKeys the indexes of the awaited keys for which no other waiter goes first
   */
  public static Command create(@Nullable BlockingCall call, BitSet eligibleKeys) {
    return new Command(
        SPEC,
        (keyspace, _) ->
            call == null
                ? Reply.OK
                : keyspace.runCommand(false, () -> checkReadiness(keyspace, call, eligibleKeys)));
  }

  private static Reply checkReadiness(
      KeyspaceReader keyspace, BlockingCall call, BitSet eligibleKeys) {
    if (!call.spec().hasMovableKeys()) {
      ValueType type =
          call.spec().getGroup().equals("list") ? ListType.INSTANCE : SortedSetType.INSTANCE;
      List<byte[]> keys = call.listAwaitedKeys();
      IntPredicate hasElement = index -> type.isTypeOf(keyspace.findRecord(keys.get(index)));
      int readyIndex = eligibleKeys.stream().filter(hasElement).findFirst().orElse(-1);
      // A pop takes from the first key that has an element.
      return Reply.array(
          readyIndex < 0
              ? BlockingCall.NOT_READY
              : checkPrecedence(readyIndex, hasElement, eligibleKeys));
    }
    StreamWaits streams = new StreamWaits(keyspace, call.getArguments());
    List<Reply> fields = new ArrayList<>(call.hasRelativeIds() ? streams.resolveIds() : List.of());
    fields.addFirst(
        eligibleKeys.stream().anyMatch(streams::isReady)
            ? checkPrecedence(call.listAwaitedKeys().size(), streams::isReady, eligibleKeys)
            : BlockingCall.NOT_READY);
    return Reply.array(fields);
  }

  /**
   * Returns the state of a command that is ready, and takes from its first {@code keyCount} keys.
   */
  private static Reply checkPrecedence(int keyCount, IntPredicate hasElement, BitSet eligibleKeys) {
    return IntStream.range(0, keyCount)
            .anyMatch(index -> !eligibleKeys.get(index) && hasElement.test(index))
        ? BlockingCall.DEFERRED
        : BlockingCall.READY;
  }
}
