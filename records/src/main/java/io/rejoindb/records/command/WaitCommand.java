package io.rejoindb.records.command;

import io.rejoindb.commands.spec.BlockingCall;
import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.commands.spec.CommandSpecs;
import io.rejoindb.records.handler.Command;
import io.rejoindb.records.handler.Replies;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.type.ValueType;
import io.rejoindb.records.type.list.ListType;
import io.rejoindb.records.type.sortedset.SortedSetType;
import io.rejoindb.records.type.stream.StreamWaits;
import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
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
      return Reply.array(
          Replies.ofBoolean(
              eligibleKeys.stream()
                  .anyMatch(index -> type.isTypeOf(keyspace.findRecord(keys.get(index))))));
    }
    StreamWaits streams = new StreamWaits(keyspace, call.getArguments());
    List<Reply> fields = new ArrayList<>(call.hasRelativeIds() ? streams.resolveIds() : List.of());
    fields.addFirst(Replies.ofBoolean(eligibleKeys.stream().anyMatch(streams::isReady)));
    return Reply.array(fields);
  }
}
