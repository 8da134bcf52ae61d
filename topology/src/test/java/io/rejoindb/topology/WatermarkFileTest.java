package io.rejoindb.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.platform.disk.LocalDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WatermarkFileTest {
  /** A damaged position could be higher than any real one, and would block a recovery. */
  @Test
  void acceptsAnAddedGroupAmongTheInitialOnes(@TempDir Path directory) throws IOException {
    var watermark = new Watermark(GossipCluster.HISTORY_ID, 0, LogPosition.ZERO);
    ClusterLayout initial = new ClusterLayout("t", 1, 3, 0);
    try (LocalDisk disk = LocalDisk.lock(directory)) {
      new WatermarkFile(disk, 2).write(List.of(new GroupWatermark(new GroupId(1), watermark)));

      Gossip.validateGroupCount(disk, initial.withAddedGroups(1));
      assertThatThrownBy(() -> Gossip.validateGroupCount(disk, initial))
          .hasMessageContaining("a watermark of group 1");
    }
  }

  @Test
  void ignoresFileWithAnyDamagedByte(@TempDir Path directory) throws IOException {
    LogPosition position = new LogPosition(new Term(2), new LogIndex(9));
    List<GroupWatermark> watermarks =
        List.of(
            new GroupWatermark(
                new GroupId(4), new Watermark(GossipCluster.HISTORY_ID, 0, position)));
    try (LocalDisk disk = LocalDisk.lock(directory)) {
      WatermarkFile file = new WatermarkFile(disk, 5);
      assertThat(file.write(watermarks)).isTrue();
      assertThat(file.read()).isEqualTo(watermarks);
      Path path = directory.resolve(WatermarkFile.FILE_NAME);
      byte[] contents = Files.readAllBytes(path);

      for (int index = 0; index < contents.length; index++) {
        byte[] damaged = contents.clone();
        damaged[index] ^= 4;
        Files.write(path, damaged);

        assertThat(file.read()).as("byte %d damaged", index).isEmpty();
      }
    }
  }

  @Test
  void readsTheFileOfTheEarlierRelease(@TempDir Path volume) throws IOException {
    var entry =
        new GroupWatermark(
            new GroupId(1),
            new Watermark(
                GossipCluster.HISTORY_ID, 0, new LogPosition(new Term(3), new LogIndex(700))));
    byte[] entryBytes = Encoder.encode(entry, GossipCodec::writeWatermarkWithoutLineage);
    CRC32C checksum = new CRC32C();
    checksum.update(entryBytes);
    Files.write(
        volume.resolve(WatermarkFile.FILE_NAME),
        ByteBuffer.allocate(9 + entryBytes.length)
            .put((byte) 1)
            .putInt(1)
            .put(entryBytes)
            .putInt((int) checksum.getValue())
            .array());

    try (LocalDisk earlierDisk = LocalDisk.lock(volume)) {
      assertThat(new WatermarkFile(earlierDisk, 2).read()).containsExactly(entry);
    }
  }
}
