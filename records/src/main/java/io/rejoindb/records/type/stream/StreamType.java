package io.rejoindb.records.type.stream;

import io.rejoindb.records.handler.CommandHandlers;
import io.rejoindb.records.row.Layout;
import io.rejoindb.records.type.collection.CollectionReader;
import io.rejoindb.records.type.collection.CollectionType;
import io.rejoindb.records.type.collection.RankOrder;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.feed.HashField;

/** A stream. {@link StreamSchema} describes its elements. */
public final class StreamType extends CollectionType {
  public static final StreamType INSTANCE = new StreamType();

  private static final int TYPE_ID = 5;

  private StreamType() {
    super(TYPE_ID, "stream", Layout.ORDERED_ELEMENTS);
  }

  @Override
  public void addHandlers(CommandHandlers handlers) {
    EntryCommands.addHandlers(handlers);
    ReadCommands.addHandlers(handlers);
    GroupCommands.addHandlers(handlers);
    ClaimCommands.addHandlers(handlers);
    InfoCommands.addHandlers(handlers);
  }

  @Override
  public HashField parseElement(HashField element) {
    StreamSchema.checkElement(element);
    return element;
  }

  @Override
  protected Reply readElements(CollectionReader elements) {
    StoredStream stream = new StoredStream(elements);
    return stream.readEntries(stream.entries.findRanks());
  }

  @Override
  protected RankOrder getRankOrder() {
    return StreamSchema.INSTANCE;
  }
}
