package io.rejoindb.records.type.registry;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.rdb.PackedReader;
import io.rejoindb.records.rdb.RdbInput;
import io.rejoindb.records.type.collection.CollectionType;
import io.rejoindb.records.type.hash.HashType;
import io.rejoindb.records.type.list.ListType;
import io.rejoindb.records.type.set.SetType;
import io.rejoindb.records.type.sortedset.SortedSetType;
import io.rejoindb.records.type.stream.StreamRdb;
import io.rejoindb.records.type.stream.StreamType;
import io.rejoindb.resp.feed.HashField;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads one value in any encoding of RDB since Redis 2.6. */
public final class RdbValueReader {
  /**
   * The RDB version of Valkey 9. Those from 12 to 79 belong to Redis, and share only the older
   * types.
   */
  public static final int VALKEY_VERSION = 80;

  static final int STRING = 0;
  static final int LIST = 1;
  static final int SET = 2;
  static final int HASH = 4;
  static final int SORTED_SET = 5;
  static final int STREAM = 21;
  private static final int SORTED_SET_AS_TEXT = 3;
  private static final int LIST_ZIPLIST = 10;
  private static final int SET_INTSET = 11;
  private static final int SORTED_SET_ZIPLIST = 12;
  private static final int HASH_ZIPLIST = 13;
  private static final int LIST_ZIPLISTS = 14;
  private static final int STREAM_1 = 15;
  private static final int HASH_LISTPACK = 16;
  private static final int SORTED_SET_LISTPACK = 17;
  private static final int LIST_LISTPACKS = 18;
  private static final int STREAM_2 = 19;
  private static final int SET_LISTPACK = 20;
  private static final int HASH_WITH_EXPIRY = 22;

  /** The kind of a list's node that is one element. */
  private static final int PLAIN_NODE = 1;

  /**
   * Takes a string, or each element of a collection, which it must pass to {@link
   * CollectionType#parseElement}.
   */
  public interface Sink {
    void setString(byte[] value);

    void addElement(CollectionType type, HashField element);

    /** The value has something that no record can hold. Reading continues unless this throws. */
    void rejectValue(String reason);
  }

  private final RdbInput input;
  private final Sink sink;
  private byte @Nullable [] lastPosition;

  public RdbValueReader(RdbInput input, Sink sink) {
    this.input = input;
    this.sink = sink;
  }

  /**
   * Reads a value of {@code rdbType}, or throws a {@link CommandException} if its end cannot be
   * found.
   */
  public void readValue(int rdbType, int rdbVersion) {
    Supplier<byte[]> strings = input::readString;
    switch (rdbType) {
      case STRING -> sink.setString(input.readString());
      case LIST -> repeatStep(() -> addListElement(strings));
      case SET -> repeatStep(() -> addMember(strings));
      case HASH -> repeatStep(() -> addField(strings));
      case SORTED_SET ->
          repeatStep(
              () -> addElement(SortedSetType.INSTANCE, input.readString(), readBinaryScore()));
      case SORTED_SET_AS_TEXT ->
          repeatStep(() -> addElement(SortedSetType.INSTANCE, input.readString(), readTextScore()));
      case LIST_ZIPLIST -> readPacked(PackedReader.Format.ZIPLIST, this::addListElement);
      case LIST_ZIPLISTS ->
          repeatStep(() -> readPacked(PackedReader.Format.ZIPLIST, this::addListElement));
      case LIST_LISTPACKS -> repeatStep(this::readListNode);
      case SET_INTSET -> readPacked(PackedReader.Format.INTSET, this::addMember);
      case SET_LISTPACK -> readPacked(PackedReader.Format.LISTPACK, this::addMember);
      case HASH_ZIPLIST -> readPacked(PackedReader.Format.ZIPLIST, this::addField);
      case HASH_LISTPACK -> readPacked(PackedReader.Format.LISTPACK, this::addField);
      case SORTED_SET_ZIPLIST -> readPacked(PackedReader.Format.ZIPLIST, this::addScoredMember);
      case SORTED_SET_LISTPACK -> readPacked(PackedReader.Format.LISTPACK, this::addScoredMember);
      case STREAM_1, STREAM_2, STREAM ->
          StreamRdb.readStream(
              input,
              List.of(STREAM_1, STREAM_2, STREAM).indexOf(rdbType) + 1,
              element -> sink.addElement(StreamType.INSTANCE, element));
      default -> {
        if (rdbType != HASH_WITH_EXPIRY || rdbVersion < VALKEY_VERSION) {
          throw new CommandException(
              "ERR Bad data format: RDB type " + rdbType + " is not supported");
        }
        repeatStep(this::readExpiringField);
      }
    }
  }

  private void repeatStep(Runnable step) {
    for (int count = input.readCount(); count > 0; count--) {
      step.run();
    }
  }

  private void readPacked(PackedReader.Format format, Consumer<Supplier<byte[]>> step) {
    for (PackedReader packed = new PackedReader(format, input.readString());
        packed.hasElement(); ) {
      step.accept(packed::readElement);
    }
  }

  private void readListNode() {
    if (input.readLength() == PLAIN_NODE) {
      addListElement(input::readString);
    } else {
      readPacked(PackedReader.Format.LISTPACK, this::addListElement);
    }
  }

  private void readExpiringField() {
    addField(input::readString);
    if (input.readInteger(Long.BYTES) != -1) {
      sink.rejectValue("a field of the hash has an expiry time");
    }
  }

  private byte[] readBinaryScore() {
    return Double.toString(Double.longBitsToDouble(input.readInteger(Long.BYTES)))
        .getBytes(US_ASCII);
  }

  /** The three highest lengths stand for scores without digits. */
  private byte[] readTextScore() {
    int length = input.readByte();
    return length < 253
        ? input.readBytes(length)
        : List.of("nan", "inf", "-inf").get(length - 253).getBytes(US_ASCII);
  }

  private void addListElement(Supplier<byte[]> words) {
    lastPosition = ListType.createNextPosition(lastPosition);
    addElement(ListType.INSTANCE, lastPosition, words.get());
  }

  private void addMember(Supplier<byte[]> words) {
    addElement(SetType.INSTANCE, words.get(), new byte[0]);
  }

  private void addField(Supplier<byte[]> words) {
    addElement(HashType.INSTANCE, words.get(), words.get());
  }

  private void addScoredMember(Supplier<byte[]> words) {
    addElement(SortedSetType.INSTANCE, words.get(), words.get());
  }

  private void addElement(CollectionType type, byte[] name, byte[] value) {
    sink.addElement(type, new HashField(name, value));
  }
}
