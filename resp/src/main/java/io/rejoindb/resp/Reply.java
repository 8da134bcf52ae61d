package io.rejoindb.resp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A reply in RESP3's type system. {@link #encode} maps types that RESP2 lacks as Valkey does. Byte
 * arrays and lists are not copied, so the caller must not modify them afterwards.
 */
public sealed interface Reply {
  Reply OK = new SimpleString("OK");

  /** The null bulk string. */
  Reply NULL = new Null(false);

  /** The null array, which differs from {@link #NULL} only in RESP2. */
  Reply NULL_ARRAY = new Null(true);

  /** Appends this reply to {@code out}. */
  void encode(ByteBuf out, RespVersion version);

  static Reply simpleString(String text) {
    return new SimpleString(text);
  }

  /** Returns an error whose {@code message} starts with its code, such as {@code ERR}. */
  static Reply error(String message) {
    return new SimpleError(message);
  }

  static Reply integer(long value) {
    return new Int(value);
  }

  static Reply float64(double value) {
    return new Float64(value);
  }

  /** Returns a bulk string, or {@link #NULL} if {@code bytes} is null. */
  static Reply bulk(byte @Nullable [] bytes) {
    return bytes == null ? NULL : new Bulk(bytes, 0, bytes.length);
  }

  /** Returns a bulk string that is a view of a range of {@code bytes}. */
  static Reply bulk(byte[] bytes, int offset, int length) {
    return new Bulk(bytes, offset, length);
  }

  static Reply bulk(String text) {
    return bulk(text.getBytes(UTF_8));
  }

  static Reply array(List<Reply> elements) {
    return new Array(elements);
  }

  static Reply array(Reply... elements) {
    return new Array(Arrays.asList(elements));
  }

  static Reply map(List<Reply> keysAndValues) {
    return new Map(keysAndValues);
  }

  static Reply map(Reply... keysAndValues) {
    return new Map(Arrays.asList(keysAndValues));
  }

  static Reply set(List<Reply> elements) {
    return new Set(elements);
  }

  static Reply verbatim(String text) {
    return new Verbatim(text);
  }

  /** Returns {@code reply} encoded in advance, for a large reply that is sent many times. */
  static Reply preEncode(Reply reply) {
    byte[] resp2 = RespEncoder.encodeToBytes(reply, RespVersion.RESP2);
    byte[] resp3 = RespEncoder.encodeToBytes(reply, RespVersion.RESP3);
    return new PreEncoded(resp2, Arrays.equals(resp2, resp3) ? resp2 : resp3);
  }

  /** The encodings of another reply. A decoder never returns this type. */
  record PreEncoded(byte[] resp2, byte[] resp3) implements Reply {
    public byte[] getBytes(RespVersion version) {
      return version == RespVersion.RESP3 ? resp3 : resp2;
    }

    @Override
    public void encode(ByteBuf out, RespVersion version) {
      out.writeBytes(getBytes(version));
    }
  }

  /** The content of a {@link StreamedBulk}. */
  interface ByteSource {
    /** Appends the {@code count} bytes from {@code offset} on to {@code out}. */
    void writeRange(ByteBuf out, int offset, int count);
  }

  /** The elements of a {@link StreamedAggregate}, which can be read once. */
  interface ElementSource {
    /** Returns the next element, which is streamed if it is much larger than {@code roomBytes}. */
    Reply readElement(int roomBytes);

    /** Frees what was opened for reading, because the next read may come late or never. */
    default void suspend() {}
  }

  /** A bulk string that is read while it is encoded. A decoder never returns this type. */
  record StreamedBulk(int length, ByteSource source) implements Reply {
    @Override
    public void encode(ByteBuf out, RespVersion version) {
      RespEncoder.writeBulkHeader(out, length);
      source.writeRange(out, 0, length);
      RespEncoder.writeBulkTerminator(out);
    }
  }

  /** The types of replies that have elements. */
  enum AggregateKind {
    ARRAY,
    SET,
    MAP,
    PAIRS;

    public Reply createReply(List<Reply> elements) {
      return switch (this) {
        case ARRAY -> new Array(elements);
        case SET -> new Set(elements);
        case MAP -> new Map(elements);
        case PAIRS -> new Pairs(elements);
      };
    }

    /** For pairs it is that of a flat array, which only RESP2 has. */
    public void writeHeader(ByteBuf out, long elementCount, RespVersion version) {
      if (this == MAP) {
        RespEncoder.writeMapHeader(out, elementCount / 2, version);
      } else {
        RespEncoder.writeHeader(
            out, this == SET && version == RespVersion.RESP3 ? '~' : '*', elementCount);
      }
    }
  }

  /**
   * An aggregate of {@code firstElements}, and then of {@code streamedCount} elements (at least
   * one) that are read while it is encoded. A decoder never returns this type.
   */
  record StreamedAggregate(
      AggregateKind kind, List<Reply> firstElements, long streamedCount, ElementSource source)
      implements Reply {
    /** Returns the reply to encode in {@code version}, where pairs may need an array each. */
    public StreamedAggregate resolvePairs(RespVersion version) {
      if (kind != AggregateKind.PAIRS || version == RespVersion.RESP2) {
        return this;
      }
      long pairCount = (firstElements.size() + streamedCount) / 2;
      return new StreamedAggregate(
          AggregateKind.ARRAY,
          List.of(),
          pairCount,
          new PairSource(firstElements.iterator(), source));
    }

    public void writeHeader(ByteBuf out, RespVersion version) {
      kind.writeHeader(out, firstElements.size() + streamedCount, version);
    }

    @Override
    public void encode(ByteBuf out, RespVersion version) {
      resolvePairs(version).encodeResolved(out, version);
    }

    private void encodeResolved(ByteBuf out, RespVersion version) {
      writeHeader(out, version);
      encodeElements(out, version, firstElements);
      try {
        for (long index = 0; index < streamedCount; index++) {
          source.readElement(Integer.MAX_VALUE).encode(out, version);
        }
      } finally {
        source.suspend();
      }
    }
  }

  /**
   * A {@link Map} whose elements are the first {@code length} bytes of {@code elements}, from an
   * {@link EncodedMapBuilder}. A decoder never returns this type.
   */
  record EncodedMap(int pairCount, byte[] elements, int length) implements Reply {
    @Override
    public void encode(ByteBuf out, RespVersion version) {
      RespEncoder.writeMapHeader(out, pairCount, version);
      out.writeBytes(elements, 0, length);
    }
  }

  /** A single line. CR and LF in {@code text} are encoded as spaces. */
  record SimpleString(String text) implements Reply {
    @Override
    public void encode(ByteBuf out, RespVersion version) {
      RespEncoder.writeLine(out, '+', text);
    }
  }

  /** An error. CR and LF in {@code message} are encoded as spaces. */
  record SimpleError(String message) implements Reply {
    /** Returns the first word of the message, such as {@code MOVED}. */
    public String code() {
      int spaceIndex = message.indexOf(' ');
      return spaceIndex < 0 ? message : message.substring(0, spaceIndex);
    }

    @Override
    public void encode(ByteBuf out, RespVersion version) {
      RespEncoder.writeLine(out, '-', message);
    }
  }

  /** A signed 64-bit integer. */
  record Int(long value) implements Reply {
    @Override
    public void encode(ByteBuf out, RespVersion version) {
      RespEncoder.writeHeader(out, ':', value);
    }
  }

  /** A double, which is never NaN. A bulk string in RESP2. */
  record Float64(double value) implements Reply {
    @Override
    public void encode(ByteBuf out, RespVersion version) {
      String text = Doubles.formatDouble(value);
      if (version == RespVersion.RESP3) {
        RespEncoder.writeLine(out, ',', text);
      } else {
        RespEncoder.writeBulk(out, text.getBytes(UTF_8));
      }
    }
  }

  /** A binary string: {@code length} bytes of {@code array}, starting at {@code offset}. */
  record Bulk(byte[] array, int offset, int length) implements Reply {
    /** Returns the content, without a copy if it spans the whole array. */
    public byte[] toBytes() {
      return length == array.length ? array : Arrays.copyOfRange(array, offset, offset + length);
    }

    /** Returns the content decoded as UTF-8. */
    public String toText() {
      return new String(array, offset, length, UTF_8);
    }

    @Override
    public void encode(ByteBuf out, RespVersion version) {
      RespEncoder.writeBulk(out, '$', array, offset, length);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Bulk bulk && Arrays.equals(toBytes(), bulk.toBytes());
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(toBytes());
    }

    @Override
    public String toString() {
      return "Bulk[" + toText() + "]";
    }
  }

  /** Plain text for display, such as the output of {@code INFO}. A bulk string in RESP2. */
  record Verbatim(String text) implements Reply {
    static final String FORMAT_PREFIX = "txt:";

    @Override
    public void encode(ByteBuf out, RespVersion version) {
      boolean isResp3 = version == RespVersion.RESP3;
      byte[] bytes = (isResp3 ? FORMAT_PREFIX + text : text).getBytes(UTF_8);
      RespEncoder.writeBulk(out, isResp3 ? '=' : '$', bytes, 0, bytes.length);
    }
  }

  /** The absence of a value. Use {@link #NULL} and {@link #NULL_ARRAY}. */
  record Null(boolean isArray) implements Reply {
    @Override
    public void encode(ByteBuf out, RespVersion version) {
      if (version == RespVersion.RESP3) {
        RespEncoder.writeLine(out, '_', "");
      } else {
        RespEncoder.writeHeader(out, isArray ? '*' : '$', -1);
      }
    }
  }

  /** An ordered sequence of replies. */
  record Array(List<Reply> elements) implements Reply {
    @Override
    public void encode(ByteBuf out, RespVersion version) {
      RespEncoder.writeArrayHeader(out, elements.size());
      encodeElements(out, version, elements);
    }
  }

  /** An unordered collection. An array in RESP2. */
  record Set(List<Reply> elements) implements Reply {
    @Override
    public void encode(ByteBuf out, RespVersion version) {
      AggregateKind.SET.writeHeader(out, elements.size(), version);
      encodeElements(out, version, elements);
    }
  }

  /** Alternating first and second elements. An array of pairs in RESP3, a flat one in RESP2. */
  record Pairs(List<Reply> elements) implements Reply {
    /** Returns the array that stands for this reply in {@code version}. */
    public Reply toArray(RespVersion version) {
      return version == RespVersion.RESP3
          ? array(
              new AbstractList<Reply>() {
                @Override
                public Reply get(int index) {
                  return array(elements.get(2 * index), elements.get(2 * index + 1));
                }

                @Override
                public int size() {
                  return elements.size() / 2;
                }
              })
          : array(elements);
    }

    @Override
    public void encode(ByteBuf out, RespVersion version) {
      toArray(version).encode(out, version);
    }
  }

  /**
   * Alternating keys and values, as {@code XREAD} replies. A map, but an array of pairs in RESP2.
   */
  record PairMap(List<Reply> keysAndValues) implements Reply {
    /** Returns the map or array that stands for this reply in {@code version}. */
    public Reply toAggregate(RespVersion version) {
      return version == RespVersion.RESP3
          ? map(keysAndValues)
          : new Pairs(keysAndValues).toArray(RespVersion.RESP3);
    }

    @Override
    public void encode(ByteBuf out, RespVersion version) {
      toAggregate(version).encode(out, version);
    }
  }

  /** Alternating keys and values. A flat array in RESP2. */
  record Map(List<Reply> keysAndValues) implements Reply {
    public Map {
      if (keysAndValues.size() % 2 != 0) {
        throw new IllegalArgumentException("keysAndValues has odd size " + keysAndValues.size());
      }
    }

    @Override
    public void encode(ByteBuf out, RespVersion version) {
      RespEncoder.writeMapHeader(out, keysAndValues.size() / 2, version);
      encodeElements(out, version, keysAndValues);
    }
  }

  private static void encodeElements(ByteBuf out, RespVersion version, List<Reply> elements) {
    for (Reply element : elements) {
      element.encode(out, version);
    }
  }
}
