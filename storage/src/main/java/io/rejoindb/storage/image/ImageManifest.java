package io.rejoindb.storage.image;

import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.codec.ValueCodec;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.storage.log.LogRange;
import java.util.List;

/**
 * Describes an image.
 *
 * @param files the files of the store's checkpoint
 * @param log the entries that follow the checkpoint. Its base is the checkpoint's applied position.
 */
public record ImageManifest(HistoryId historyId, List<ImageFile> files, LogRange log) {
  public ImageManifest {
    files = List.copyOf(files);
  }

  public long sumFileBytes() {
    return files.stream().mapToLong(ImageFile::sizeBytes).sum();
  }

  public static void write(Encoder out, ImageManifest manifest) {
    ValueCodec.writeHistoryId(out, manifest.historyId);
    out.writeList(manifest.files, ImageFile::write);
    LogRange.write(out, manifest.log);
  }

  public static ImageManifest read(Decoder in) {
    return new ImageManifest(
        ValueCodec.readHistoryId(in), in.readList(ImageFile::read), LogRange.read(in));
  }
}
