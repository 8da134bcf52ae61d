package io.rejoindb.storage.image;

import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.Disk.OpenMode;
import io.rejoindb.platform.disk.DiskFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** A file of a checkpoint. Its name comes from a peer, and cannot leave the directory. */
public record ImageFile(String name, long sizeBytes) {
  private static final Pattern NAME = Pattern.compile("\\w[\\w.-]{0,127}");

  public ImageFile {
    if (!NAME.matcher(name).matches() || sizeBytes < 0) {
      throw new IllegalArgumentException(
          "an image file needs a plain name and a size of at least 0");
    }
  }

  /** Lists the files of the flat {@code directory}. */
  public static List<ImageFile> listFiles(Disk disk, String directory) throws IOException {
    List<ImageFile> files = new ArrayList<>();
    for (String name : disk.list(directory)) {
      try (DiskFile file = disk.open(Disk.join(directory, name), OpenMode.READ)) {
        files.add(new ImageFile(name, file.size()));
      }
    }
    return files;
  }

  static void write(Encoder out, ImageFile file) {
    out.writeString(file.name);
    out.writeLong(file.sizeBytes);
  }

  static ImageFile read(Decoder in) {
    return new ImageFile(in.readString(), in.readLong());
  }
}
