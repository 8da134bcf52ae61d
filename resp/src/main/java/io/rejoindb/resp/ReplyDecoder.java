package io.rejoindb.resp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Incrementally decodes the types of {@link Reply} from RESP2 or RESP3. It keeps partial input
 * itself, so the caller needs no cumulation buffer. Not thread-safe.
 */
public final class ReplyDecoder {
  private static final int MAX_DEPTH = 32;
  private static final int MAX_LENGTH = 512 << 20;
  private static final int MAX_VALUE_BYTES = 8 << 20;
  private static final int INITIAL_ELEMENT_CAPACITY = 64;
  private static final int NO_LENGTH = -1;

  private record Aggregate(char type, int elementCount, List<Reply> elements) {
    Reply toReply() {
      return switch (type) {
        case '%' -> Reply.map(elements);
        case '~' -> Reply.set(elements);
        default -> Reply.array(elements);
      };
    }
  }

  private final FrameReader reader = new FrameReader(MAX_VALUE_BYTES, bytes -> true);
  private final ArrayDeque<Aggregate> openAggregates = new ArrayDeque<>();
  private int payloadLength = NO_LENGTH;
  private boolean isPush;

  /** Returns whether the latest value is a push message, which is decoded as an array. */
  public boolean isPush() {
    return isPush;
  }

  /**
   * Returns the next reply, or null after consuming all of {@code in} without completing one.
   *
   * @throws RespProtocolException if the input is malformed; decoding cannot continue
   */
  public @Nullable Reply decode(ByteBuf in) {
    while (in.isReadable()) {
      Reply value = payloadLength == NO_LENGTH ? readHeader(in) : readPayload(in);
      Reply reply = value == null ? null : addToOpenAggregates(value);
      if (reply != null) {
        return reply;
      }
    }
    return null;
  }

  /**
   * Frees what has been decoded of a partial reply, which the caller is going to discard. Decoding
   * still ends at the end of that reply.
   */
  public void dropDecodedElements() {
    for (int count = openAggregates.size(); count > 0; count--) {
      Aggregate open = openAggregates.removeFirst();
      openAggregates.addLast(
          new Aggregate('*', open.elementCount() - open.elements().size(), new ArrayList<>()));
    }
  }

  private @Nullable Reply addToOpenAggregates(Reply value) {
    Reply completed = value;
    for (Aggregate parent; (parent = openAggregates.peek()) != null; openAggregates.pop()) {
      parent.elements().add(completed);
      if (parent.elements().size() < parent.elementCount()) {
        return null;
      }
      completed = parent.toReply();
    }
    return completed;
  }

  private @Nullable Reply readHeader(ByteBuf in) {
    if (!reader.readLine(in)) {
      return null;
    }
    char type = reader.getLineType();
    isPush = openAggregates.isEmpty() ? type == '>' : isPush;
    return switch (type) {
      case '+' -> Reply.simpleString(reader.getLineText());
      case '-' -> Reply.error(reader.getLineText());
      case ':' -> Reply.integer(reader.parseLineNumber("integer"));
      case ',' -> Reply.float64(parseDouble());
      case '_' -> Reply.NULL;
      case '$', '=' -> {
        payloadLength = parseLength();
        yield payloadLength == NO_LENGTH ? Reply.NULL : null;
      }
      case '*', '~', '%', '>' -> openAggregate(type, parseLength());
      default -> throw new RespProtocolException("unknown reply type byte " + (int) type);
    };
  }

  private double parseDouble() {
    double value = Doubles.parseDouble(reader.getLineText());
    if (Double.isNaN(value)) {
      throw new RespProtocolException("invalid double '" + reader.getLineText() + "'");
    }
    return value;
  }

  private int parseLength() {
    long length = reader.parseLineNumber("length");
    if (length < NO_LENGTH || length > MAX_LENGTH) {
      throw new RespProtocolException("length " + length + " is not in -1.." + MAX_LENGTH);
    }
    return (int) length;
  }

  private @Nullable Reply openAggregate(char type, int length) {
    if (length == NO_LENGTH) {
      return Reply.NULL_ARRAY;
    }
    int elementCount = type == '%' ? 2 * length : length;
    List<Reply> elements = new ArrayList<>(Math.min(elementCount, INITIAL_ELEMENT_CAPACITY));
    Aggregate aggregate = new Aggregate(type, elementCount, elements);
    if (elementCount == 0) {
      return aggregate.toReply();
    }
    if (openAggregates.size() == MAX_DEPTH) {
      throw new RespProtocolException("reply nesting exceeds depth " + MAX_DEPTH);
    }
    openAggregates.push(aggregate);
    return null;
  }

  private @Nullable Reply readPayload(ByteBuf in) {
    byte[] payload = reader.readPayload(in, payloadLength);
    if (payload == null) {
      return null;
    }
    payloadLength = NO_LENGTH;
    if (reader.getLineType() == '$') {
      return Reply.bulk(payload);
    }
    int prefixLength = Reply.Verbatim.FORMAT_PREFIX.length();
    if (payload.length < prefixLength) {
      throw new RespProtocolException("verbatim string has no format prefix");
    }
    return Reply.verbatim(new String(payload, prefixLength, payload.length - prefixLength, UTF_8));
  }
}
