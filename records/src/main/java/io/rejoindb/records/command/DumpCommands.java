package io.rejoindb.records.command;

import io.rejoindb.commands.reply.ReplySizes;
import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.handler.CommandHandlers;
import io.rejoindb.records.handler.ExpiryUnit;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.rdb.Crc64;
import io.rejoindb.records.rdb.RdbInput;
import io.rejoindb.records.rdb.RdbOutput;
import io.rejoindb.records.row.RecordLimits;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.records.type.collection.CollectionEditor;
import io.rejoindb.records.type.collection.CollectionType;
import io.rejoindb.records.type.registry.RdbValueReader;
import io.rejoindb.records.type.registry.RdbValueWriter;
import io.rejoindb.records.type.registry.ValueTypes;
import io.rejoindb.records.type.string.StringWrites;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.feed.HashField;
import java.io.ByteArrayInputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * {@code DUMP} and {@code RESTORE}. A payload is a value in RDB, a version (2 bytes) and a checksum
 * (8).
 */
final class DumpCommands {
  private static final int FOOTER_BYTES = Short.BYTES + Long.BYTES;
  private static final int MAX_FREQUENCY = 255;

  /** The payload is built in a growing buffer, and copied twice. */
  private static final int PAYLOAD_COPY_COUNT = 3;

  private DumpCommands() {}

  static void addHandlers(CommandHandlers handlers) {
    handlers
        .addRead("dump", DumpCommands::executeDump)
        .addWrite("restore", DumpCommands::executeRestore);
  }

  private static Reply executeDump(KeyspaceReader keyspace, Arguments arguments) {
    StoredRecord record = keyspace.findRecord(arguments.getKey());
    if (record == null) {
      return Reply.NULL;
    }
    keyspace.countReadBytes(
        PAYLOAD_COPY_COUNT
            * ValueTypes.getType(record)
                .measureReplyBytes(keyspace, record, RecordLimits.MAX_READ_BYTES));
    RdbOutput output = new RdbOutput();
    RdbValueWriter.writeValue(keyspace, record, output);
    byte[] content = output.writeInteger(RdbValueWriter.VERSION, Short.BYTES).toBytes();
    return Reply.bulk(
        output
            .writeInteger(Crc64.updateChecksum(0, content, content.length), Long.BYTES)
            .toBytes());
  }

  private static Reply executeRestore(KeyspaceWriter keyspace, Arguments arguments) {
    Set<String> options = parseOptions(arguments);
    byte[] key = arguments.getKey();
    StoredRecord current = keyspace.findRecord(key);
    if (current != null && !options.contains("REPLACE")) {
      throw new CommandException("BUSYKEY Target key name already exists.");
    }
    if (arguments.getLong(2) < 0) {
      throw new CommandException("ERR Invalid TTL value, must be >= 0");
    }
    byte[] payload = arguments.getBytes(3);
    keyspace.countWork(2L * payload.length);
    int version = checkFooter(payload);
    keyspace.getRecords().deleteRecord(current);
    RdbInput input =
        new RdbInput(
            new ByteArrayInputStream(payload, 0, payload.length - FOOTER_BYTES),
            byteCount -> {
              keyspace.countWork(byteCount);
              keyspace.countReadBytes(byteCount);
            });
    RecordSink sink = new RecordSink(keyspace, key);
    new RdbValueReader(input, sink).readValue(input.readByte(), version);
    StoredRecord restored = sink.saveRecord();
    if (arguments.getLong(2) > 0) {
      ExpiryUnit unit = options.contains("ABSTTL") ? ExpiryUnit.PXAT : ExpiryUnit.PX;
      keyspace.getRecords().setExpiryTime(restored, unit.parseTime(keyspace, arguments, 2));
    }
    return Reply.OK;
  }

  /**
   * Returns the keywords. {@code IDLETIME} and {@code FREQ} have no effect, since nothing is
   * evicted.
   */
  private static Set<String> parseOptions(Arguments arguments) {
    Set<String> options = new HashSet<>();
    for (int index = 4; index < arguments.getCount(); index++) {
      String keyword = arguments.getKeyword(index);
      options.add(keyword);
      if (keyword.equals("IDLETIME") && !options.contains("FREQ")) {
        if (arguments.getLong(++index) < 0) {
          throw new CommandException("ERR Invalid IDLETIME value, must be >= 0");
        }
      } else if (keyword.equals("FREQ") && !options.contains("IDLETIME")) {
        long frequency = arguments.getLong(++index);
        if (frequency < 0 || frequency > MAX_FREQUENCY) {
          throw new CommandException(
              "ERR Invalid FREQ value, must be >= 0 and <= " + MAX_FREQUENCY);
        }
      } else if (!keyword.equals("REPLACE") && !keyword.equals("ABSTTL")) {
        throw Arguments.createSyntaxError();
      }
    }
    return options;
  }

  /** Returns the RDB version. */
  private static int checkFooter(byte[] payload) {
    if (payload.length >= FOOTER_BYTES) {
      ByteBuffer footer =
          ByteBuffer.wrap(payload, payload.length - FOOTER_BYTES, FOOTER_BYTES)
              .order(ByteOrder.LITTLE_ENDIAN);
      int version = Short.toUnsignedInt(footer.getShort());
      if (version <= RdbValueReader.VALKEY_VERSION
          && footer.getLong() == Crc64.updateChecksum(0, payload, payload.length - Long.BYTES)) {
        return version;
      }
    }
    throw new CommandException("ERR DUMP payload version or checksum are wrong");
  }

  /** Stores a value at a key that has no record. */
  private static final class RecordSink implements RdbValueReader.Sink {
    private final KeyspaceWriter keyspace;
    private final byte[] key;
    private @Nullable CollectionEditor editor;

    RecordSink(KeyspaceWriter keyspace, byte[] key) {
      this.keyspace = keyspace;
      this.key = key;
    }

    @Override
    public void setString(byte[] value) {
      StringWrites.putString(keyspace, key, null, value, StoredRecord.NO_EXPIRY);
    }

    @Override
    public void addElement(CollectionType type, HashField element) {
      if (editor == null) {
        editor = type.openEditor(keyspace, key);
      }
      HashField parsed = type.parseElement(element);
      keyspace.countWork(ReplySizes.ELEMENT_OVERHEAD_BYTES + (long) parsed.value().length);
      RdbInput.checkFormat(editor.putElement(parsed.name(), parsed.value()));
    }

    @Override
    public void rejectValue(String reason) {
      throw new CommandException("ERR " + reason + ", which is not supported");
    }

    StoredRecord saveRecord() {
      if (editor != null) {
        editor.save();
      }
      StoredRecord record = keyspace.findRecord(key);
      if (record == null) {
        throw RdbInput.createFormatError();
      }
      return record;
    }
  }
}
