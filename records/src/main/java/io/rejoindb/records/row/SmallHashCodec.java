package io.rejoindb.records.row;

import io.rejoindb.resp.EncodedMapBuilder;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.feed.HashField;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The body of a small hash: for each field, in the order of insertion, its name and its value, each
 * after a 2-byte length.
 */
public final class SmallHashCodec {
  private SmallHashCodec() {}

  public static int getEncodedSize(HashField field) {
    return 2 * Short.BYTES + field.name().length + field.value().length;
  }

  public static byte[] encodeFields(List<HashField> fields, int encodedSize) {
    ByteBuffer body = ByteBuffer.allocate(encodedSize);
    for (HashField field : fields) {
      body.putShort((short) field.name().length).put(field.name());
      body.putShort((short) field.value().length).put(field.value());
    }
    return body.array();
  }

  public static List<HashField> decodeFields(ByteBuffer body) {
    List<HashField> fields = new ArrayList<>();
    while (body.hasRemaining()) {
      fields.add(new HashField(readString(body), readString(body)));
    }
    return fields;
  }

  /** Converts the body that starts at {@code offset} of {@code row}. */
  static Reply convertToReply(byte[] row, int offset) {
    ByteBuffer body = ByteBuffer.wrap(row);
    EncodedMapBuilder map = new EncodedMapBuilder(row.length - offset);
    for (int position = offset; position < row.length; ) {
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
