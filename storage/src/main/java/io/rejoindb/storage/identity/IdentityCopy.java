package io.rejoindb.storage.identity;

import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.codec.MalformedDataException;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.platform.disk.Checksums;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One identity file. Its frame is the same in every format version, so that damage can be told from
 * a newer version: magic, CRC-32C of the rest, length of the rest, version, body.
 *
 * @param sequence increases with each save
 * @param format a build that does not support it must not modify the volume
 */
record IdentityCopy(long sequence, GroupFormat format, Identity identity) {

  static final int MAX_FILE_BYTES = 1 << 20;

  private static final long MAGIC = 0x52454a4f494e4442L; // "REJOINDB"
  private static final int CHECKSUM_OFFSET = 8;
  private static final int LENGTH_OFFSET = 12;
  private static final int VERSION_OFFSET = 16;
  private static final int BODY_OFFSET = 20;

  /** Returns the file's contents, padded with zeros to a multiple of {@code paddingBytes}. */
  ByteBuffer encode(int paddingBytes) {
    int end = BODY_OFFSET + Encoder.computeSize(this, IdentityCopy::writeBody);
    ByteBuffer file = ByteBuffer.allocate(Math.ceilDiv(end, paddingBytes) * paddingBytes);
    file.putLong(MAGIC).putInt(0).putInt(end - VERSION_OFFSET).putInt(format.number());
    Encoder.encode(this, IdentityCopy::writeBody, file);
    file.putInt(
        CHECKSUM_OFFSET, Checksums.compute(file.slice(VERSION_OFFSET, end - VERSION_OFFSET)));
    return file.clear();
  }

  /**
   * Decodes a file's contents, or returns null if they are damaged.
   *
   * @throws VolumeRefusedException if they are intact and of an unknown version
   */
  static @Nullable IdentityCopy decode(ByteBuffer file) throws VolumeRefusedException {
    if (file.limit() < BODY_OFFSET || file.getLong(0) != MAGIC) {
      return null;
    }
    int length = file.getInt(LENGTH_OFFSET);
    if (length < Integer.BYTES || length > file.limit() - VERSION_OFFSET) {
      return null;
    }
    ByteBuffer checked = file.slice(VERSION_OFFSET, length);
    if (Checksums.compute(checked) != file.getInt(CHECKSUM_OFFSET)) {
      return null;
    }
    int version = checked.getInt();
    if (!GroupFormat.isSupported(version)) {
      throw new VolumeRefusedException(
          "the volume has format version "
              + version
              + ", and this build reads versions up to "
              + GroupFormat.LATEST,
          null);
    }
    try {
      return Decoder.decode(
          checked,
          in -> new IdentityCopy(in.readLong(), new GroupFormat(version), Identity.read(in)));
    } catch (MalformedDataException malformed) {
      return null;
    }
  }

  private static void writeBody(Encoder out, IdentityCopy copy) {
    out.writeLong(copy.sequence);
    Identity.write(out, copy.identity);
  }
}
