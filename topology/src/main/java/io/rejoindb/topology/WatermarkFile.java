package io.rejoindb.topology;

import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.codec.MalformedDataException;
import io.rejoindb.platform.disk.Disk;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * The watermarks of other groups on this replica's volume: a format version, the watermarks and a
 * CRC-32C. Their groups report them again, so a file that cannot be read or written stops nothing.
 */
final class WatermarkFile {
  static final String FILE_NAME = "watermarks";

  /** Separate, because the groups in the other file are evidence of the initial group count. */
  private static final String ADDED_GROUPS_FILE_NAME = "watermarks-added";

  private static final String TEMPORARY_FILE_NAME = FILE_NAME + ".tmp";
  private static final int VERSION_WITHOUT_LINEAGE = 1;
  private static final int FORMAT_VERSION = 2;

  private final Disk disk;
  private final int initialGroupCount;

  WatermarkFile(Disk disk, int initialGroupCount) {
    this.disk = disk;
    this.initialGroupCount = initialGroupCount;
  }

  /** Returns the stored watermarks, or none if the file is missing or invalid. */
  List<GroupWatermark> read() {
    return Stream.concat(readInitialGroups().stream(), readFile(ADDED_GROUPS_FILE_NAME).stream())
        .toList();
  }

  List<GroupWatermark> readInitialGroups() {
    return readFile(FILE_NAME);
  }

  private List<GroupWatermark> readFile(String fileName) {
    return HintFiles.readList(disk, fileName, WatermarkFile::readContents);
  }

  /** Replaces the file atomically, and returns whether that succeeded. */
  boolean write(List<GroupWatermark> watermarks) {
    List<GroupWatermark> initial = new ArrayList<>();
    List<GroupWatermark> added = new ArrayList<>();
    watermarks.forEach(
        entry -> (entry.group().value() < initialGroupCount ? initial : added).add(entry));
    return writeFile(FILE_NAME, initial)
        && (added.isEmpty() || writeFile(ADDED_GROUPS_FILE_NAME, added));
  }

  private boolean writeFile(String fileName, List<GroupWatermark> watermarks) {
    return HintFiles.replaceFile(
        disk,
        fileName,
        TEMPORARY_FILE_NAME,
        Encoder.encode(watermarks, WatermarkFile::writeContents));
  }

  private static void writeContents(Encoder out, List<GroupWatermark> watermarks) {
    out.writeByte(FORMAT_VERSION);
    out.writeList(watermarks, GossipCodec::writeWatermark);
    out.writeInt(computeChecksum(watermarks, GossipCodec::writeWatermark));
  }

  private static List<GroupWatermark> readContents(Decoder in) {
    int version = in.readByte();
    boolean hasLineage = version != VERSION_WITHOUT_LINEAGE;
    if (hasLineage && version != FORMAT_VERSION) {
      throw new MalformedDataException("unknown format version " + version);
    }
    List<GroupWatermark> watermarks =
        in.readList(
            hasLineage ? GossipCodec::readWatermark : GossipCodec::readWatermarkWithoutLineage);
    BiConsumer<Encoder, GroupWatermark> writer =
        hasLineage ? GossipCodec::writeWatermark : GossipCodec::writeWatermarkWithoutLineage;
    if (in.readInt() != computeChecksum(watermarks, writer)) {
      throw new MalformedDataException("the checksum does not match");
    }
    return watermarks;
  }

  private static int computeChecksum(
      List<GroupWatermark> watermarks, BiConsumer<Encoder, GroupWatermark> writer) {
    CRC32C checksum = new CRC32C();
    watermarks.forEach(entry -> checksum.update(Encoder.encode(entry, writer)));
    return (int) checksum.getValue();
  }
}
