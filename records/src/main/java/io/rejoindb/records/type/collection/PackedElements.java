package io.rejoindb.records.type.collection;

import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.resp.EncodedMapBuilder;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.feed.HashField;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The body of a packed collection: for each element, in the order of insertion, its name and its
 * value, each after a 2-byte length.
 */
public final class PackedElements {
  private PackedElements() {}

  static int getEncodedSize(HashField element) {
    return 2 * Short.BYTES + element.name().length + element.value().length;
  }

  /** Returns a row with {@code elements}, whose header is not written yet. */
  static byte[] allocateRow(List<HashField> elements, int encodedSize) {
    ByteBuffer body =
        ByteBuffer.allocate(StoredRecord.HEADER_SIZE + encodedSize)
            .position(StoredRecord.HEADER_SIZE);
    for (HashField element : elements) {
      body.putShort((short) element.name().length).put(element.name());
      body.putShort((short) element.value().length).put(element.value());
    }
    return body.array();
  }

  static List<HashField> decodeElements(ByteBuffer body) {
    List<HashField> elements = new ArrayList<>();
    while (body.hasRemaining()) {
      elements.add(new HashField(readString(body), readString(body)));
    }
    return elements;
  }

  /** Returns the elements of {@code record} as a map, without creating an object for each. */
  public static Reply convertToMap(StoredRecord record) {
    byte[] row = record.row();
    ByteBuffer body = ByteBuffer.wrap(row);
    EncodedMapBuilder map = new EncodedMapBuilder(record.getLength());
    for (int position = StoredRecord.HEADER_SIZE; position < row.length; ) {
      int length = body.getShort(position);
      map.addBulk(row, position + Short.BYTES, length);
      position += Short.BYTES + length;
    }
    return map.build();
  }

  private static byte[] readString(ByteBuffer body) {
    byte[] string = new byte[body.getShort()];
    body.get(string);
    return string;
  }
}
