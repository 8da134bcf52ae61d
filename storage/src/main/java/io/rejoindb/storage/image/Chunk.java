package io.rejoindb.storage.image;

import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * Answers a {@link ChunkRequest}.
 *
 * @param checksum the CRC-32C of the range
 * @param bytes null if the checksum equals the request's local checksum
 */
public record Chunk(int checksum, byte @Nullable [] bytes) {
  public static void write(Encoder out, Chunk chunk) {
    out.writeInt(chunk.checksum);
    out.writeNullable(chunk.bytes, Encoder::writeBytes);
  }

  public static Chunk read(Decoder in) {
    return new Chunk(in.readInt(), in.readNullable(Decoder::readBytes));
  }
}
