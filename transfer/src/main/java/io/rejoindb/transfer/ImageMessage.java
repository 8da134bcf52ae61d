package io.rejoindb.transfer;

import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.codec.EntryCodec;
import io.rejoindb.consensus.codec.MalformedDataException;
import io.rejoindb.consensus.codec.ValueCodec;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.storage.image.Chunk;
import io.rejoindb.storage.image.ChunkRequest;
import io.rejoindb.storage.image.ImageManifest;
import java.util.List;

/**
 * The frames of an image connection. The receiver sends {@link Open} and then requests; the source
 * answers each in order, or sends {@link Failure} and closes the connection.
 */
public sealed interface ImageMessage {
  int VERSION = 1;

  record Open(boolean includeLog) implements ImageMessage {}

  /** A keep-alive while the source creates or verifies its checkpoint. */
  record Preparing() implements ImageMessage {}

  record Opened(ImageManifest manifest) implements ImageMessage {}

  record ReadChunk(ChunkRequest request) implements ImageMessage {}

  record ChunkRead(Chunk chunk) implements ImageMessage {}

  record ReadEntries(LogIndex firstIndex) implements ImageMessage {}

  record EntriesRead(List<LogEntry> entries) implements ImageMessage {}

  record VerifyFiles() implements ImageMessage {}

  record FilesVerified() implements ImageMessage {}

  record Failure(String reason) implements ImageMessage {}

  /** The order is part of the wire format. */
  enum Type {
    OPEN,
    PREPARING,
    OPENED,
    READ_CHUNK,
    CHUNK_READ,
    READ_ENTRIES,
    ENTRIES_READ,
    FAILURE,
    VERIFY_FILES,
    FILES_VERIFIED
  }

  static void write(Encoder out, ImageMessage message) {
    out.writeByte(VERSION);
    switch (message) {
      case Open(boolean includeLog) -> {
        out.writeEnum(Type.OPEN);
        out.writeBoolean(includeLog);
      }
      case Preparing() -> out.writeEnum(Type.PREPARING);
      case Opened(ImageManifest manifest) -> {
        out.writeEnum(Type.OPENED);
        ImageManifest.write(out, manifest);
      }
      case ReadChunk(ChunkRequest request) -> {
        out.writeEnum(Type.READ_CHUNK);
        ChunkRequest.write(out, request);
      }
      case ChunkRead(Chunk chunk) -> {
        out.writeEnum(Type.CHUNK_READ);
        Chunk.write(out, chunk);
      }
      case ReadEntries(LogIndex firstIndex) -> {
        out.writeEnum(Type.READ_ENTRIES);
        ValueCodec.writeIndex(out, firstIndex);
      }
      case EntriesRead(List<LogEntry> entries) -> {
        out.writeEnum(Type.ENTRIES_READ);
        EntryCodec.writeEntries(out, entries);
      }
      case VerifyFiles() -> out.writeEnum(Type.VERIFY_FILES);
      case FilesVerified() -> out.writeEnum(Type.FILES_VERIFIED);
      case Failure(String reason) -> {
        out.writeEnum(Type.FAILURE);
        out.writeString(reason);
      }
    }
  }

  static ImageMessage read(Decoder in) {
    int version = in.readByte();
    if (version != VERSION) {
      throw new MalformedDataException(
          "image protocol version is " + version + ", expected " + VERSION);
    }
    return switch (in.readEnum(Type.values())) {
      case OPEN -> new Open(in.readBoolean());
      case PREPARING -> new Preparing();
      case OPENED -> new Opened(ImageManifest.read(in));
      case READ_CHUNK -> new ReadChunk(ChunkRequest.read(in));
      case CHUNK_READ -> new ChunkRead(Chunk.read(in));
      case READ_ENTRIES -> new ReadEntries(ValueCodec.readIndex(in));
      case ENTRIES_READ -> new EntriesRead(EntryCodec.readEntries(in));
      case VERIFY_FILES -> new VerifyFiles();
      case FILES_VERIFIED -> new FilesVerified();
      case FAILURE -> new Failure(in.readString());
    };
  }
}
