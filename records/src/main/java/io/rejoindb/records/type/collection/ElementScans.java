package io.rejoindb.records.type.collection;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.records.handler.Replies;
import io.rejoindb.records.handler.ScanOptions;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.feed.HashField;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code HSCAN} and its equivalents. A cursor is the checksum of the next element's name. */
public final class ElementScans {
  private static final long MAX_CURSOR = 0xffff_ffffL;

  private ElementScans() {}

  /**
   * Executes the command for a type with {@link Layout#HASHED_ELEMENTS}.
   *
   * @param namesOnlyOption the keyword that omits the values, or null if the type has none
   */
  public static Reply scanElements(
      CollectionType type,
      KeyspaceReader keyspace,
      Arguments arguments,
      @Nullable String namesOnlyOption) {
    ScanOptions.parseCursor(arguments, 2);
    CollectionReader collection = type.openReader(keyspace, arguments.getKey());
    if (collection.isEmpty()) {
      return Replies.ofScanPage(0, List.of());
    }
    ScanOptions options = ScanOptions.parse(arguments, 2, namesOnlyOption);
    if (collection.keys != null && Long.compareUnsigned(options.cursor(), MAX_CURSOR) > 0) {
      return Replies.ofScanPage(0, List.of());
    }
    CollectionReader.Page page =
        collection.readPage(
            createPosition((int) options.cursor()), options.count(), ScanOptions.MAX_PAGE_BYTES);
    List<Reply> elements = new ArrayList<>();
    for (HashField element : page.elements()) {
      if (options.pattern().matches(keyspace::countWork, element.name())) {
        elements.add(Reply.bulk(element.name()));
        if (options.hasValues()) {
          elements.add(Reply.bulk(element.value()));
        }
      }
    }
    byte[] next = page.nextPosition();
    return Replies.ofScanPage(
        next == null ? 0 : Integer.toUnsignedLong(ByteBuffer.wrap(next).getInt()), elements);
  }

  static byte[] createPosition(int checksum) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(checksum).array();
  }
}
