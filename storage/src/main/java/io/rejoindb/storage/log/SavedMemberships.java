package io.rejoindb.storage.log;

import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.codec.EntryCodec;
import io.rejoindb.consensus.codec.ValueCodec;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.ReadErrors;
import io.rejoindb.storage.file.ChecksummedFile;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A membership index on disk, which spares a restart from reading a long unflushed log. It is valid
 * while {@code nextSegment} is in the log: replacing an earlier entry removes that segment.
 *
 * @param index covers the entries before {@code nextSegment}
 */
record SavedMemberships(MembershipIndex index, Segment nextSegment) {

  private static final String FILE_NAME = "memberships";
  private static final int FORMAT_VERSION = 1;

  /** Returns null if the file is missing or damaged. The log has the same information. */
  static @Nullable SavedMemberships readFile(Disk disk, String directory) throws IOException {
    try {
      return getFile(disk, directory).readValue(SavedMemberships::read);
    } catch (IOException failure) {
      ReadErrors.throwUnlessDamage(failure);
      return null;
    }
  }

  void writeFile(Disk disk, String directory) throws IOException {
    getFile(disk, directory).writeValue(this, SavedMemberships::write);
  }

  /** Returns whether it is valid for {@code layout}, and reaches back to {@code firstIndex}. */
  boolean covers(LogLayout layout, LogIndex firstIndex) {
    return layout.segments().contains(nextSegment) && firstIndex.isAtLeast(index.firstIndex());
  }

  private static ChecksummedFile getFile(Disk disk, String directory) {
    return new ChecksummedFile(disk, directory, FILE_NAME, FORMAT_VERSION);
  }

  private static void write(Encoder out, SavedMemberships saved) {
    ValueCodec.writeIndex(out, saved.index.firstIndex());
    out.writeList(saved.index.entries(), EntryCodec::writeMembershipEntry);
    Segment.write(out, saved.nextSegment);
  }

  private static SavedMemberships read(Decoder in) {
    return new SavedMemberships(
        new MembershipIndex(ValueCodec.readIndex(in), in.readList(EntryCodec::readMembershipEntry)),
        Segment.read(in));
  }
}
