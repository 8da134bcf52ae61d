package io.rejoindb.records.type.stream;

import io.rejoindb.commands.spec.StreamReadSyntax;
import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.resp.Reply;
import java.util.List;
import java.util.stream.IntStream;

/** What {@code RJ.WAIT} needs to know of a blocked {@code XREAD} or {@code XREADGROUP}. */
public final class StreamWaits {
  private final KeyspaceReader keyspace;
  private final Arguments arguments;
  private final StreamReadSyntax read;

  public StreamWaits(KeyspaceReader keyspace, Arguments arguments) {
    this.keyspace = keyspace;
    this.arguments = arguments;
    read = StreamReadSyntax.parse(arguments);
  }

  /**
   * Returns whether the command would reply other than nil because of the stream at {@code index}.
   */
  public boolean isReady(int index) {
    StoredStream stream = openStream(index);
    if (read.groupIndex() == 0) {
      StreamId afterId = ReadCommands.resolveId(stream, arguments.getText(read.getIdIndex(index)));
      return afterId.isBefore(stream.getTopId());
    }
    ConsumerGroup group =
        new ConsumerGroup(stream, ConsumerGroup.parseName(arguments, read.groupIndex()));
    return !group.exists() || group.findUndeliveredRanks().count() > 0;
  }

  /** Returns the ids of the command, with the last id of its stream in place of each {@code $}. */
  public List<Reply> resolveIds() {
    return IntStream.range(0, read.keyCount())
        .mapToObj(index ->
            arguments.getText(read.getIdIndex(index)).equals("$")
                ? openStream(index).getMetadata().lastId().toReply()
                : Reply.bulk(arguments.getBytes(read.getIdIndex(index))))
        .toList();
  }

  /** A record of another type counts as a missing stream. */
  private StoredStream openStream(int index) {
    StoredRecord record = keyspace.findRecord(arguments.getBytes(read.firstKeyIndex() + index));
    return new StoredStream(
        StreamType.INSTANCE.createReader(
            keyspace, StreamType.INSTANCE.isTypeOf(record) ? record : null));
  }
}
