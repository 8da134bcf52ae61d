package io.rejoindb.topology;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.codec.MalformedDataException;
import io.rejoindb.consensus.codec.ValueCodec;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.platform.disk.Disk;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Saves the names that have replaced those of the layout, because an address template cannot list
 * them after a restart. The file has no checksum: a wrong name costs a failed dial. Runs on the
 * core thread.
 */
final class MemberNameStore {
  private static final String FILE_NAME = "member-names";
  private static final int FORMAT_VERSION = 1;

  private record Storage(Disk disk, Executor blockingExecutor) {}

  private final Topology topology;

  private @Nullable Storage storage;
  private List<MemberName> names = List.of();
  private long savedRevision = -1;

  /** Completes with whether the file holds {@link #names}. */
  private CompletableFuture<Boolean> lastSave = CompletableFuture.completedFuture(true);

  MemberNameStore(Topology topology) {
    this.topology = topology;
  }

  /** Returns the names on {@code disk}, or none if the file is missing or invalid. It blocks. */
  static List<MemberName> readNames(Disk disk) {
    return HintFiles.readList(disk, FILE_NAME, MemberNameStore::readContents);
  }

  /** Starts to save to {@code disk}, which holds {@code storedNames}. */
  void attachDisk(Disk disk, List<MemberName> storedNames, Executor blockingExecutor) {
    storage = new Storage(disk, blockingExecutor);
    names = storedNames;
    savedRevision = -1;
  }

  /** Saves the names if they have changed. The future completes when the write has ended. */
  CompletableFuture<?> saveChanges() {
    Storage target = storage;
    long revision = topology.getRevision();
    boolean hasFailed = !lastSave.getNow(true);
    if (target == null || (revision == savedRevision && !hasFailed)) {
      return lastSave;
    }
    savedRevision = revision;
    List<MemberName> current = collectNames();
    if (hasFailed || !current.equals(names)) {
      names = current;
      byte[] contents = Encoder.encode(current, MemberNameStore::writeContents);
      lastSave =
          lastSave
              .thenApplyAsync(
                  _ ->
                      HintFiles.replaceFile(target.disk(), FILE_NAME, FILE_NAME + ".tmp", contents),
                  target.blockingExecutor())
              .exceptionally(_ -> false);
    }
    return lastSave;
  }

  /** A group's view replaces its stored names; a group without one keeps them. */
  private List<MemberName> collectNames() {
    ClusterLayout layout = topology.getLayout();
    NavigableSet<MemberName> result = new TreeSet<>(names);
    result.removeIf(name -> layout.parseGroup(name).map(topology::findView).isPresent());
    for (GroupView view : topology.getViews()) {
      List<MemberName> initialNames = layout.getMembers(view.group());
      view.members().stream()
          .map(MemberAddress::name)
          .filter(name -> !initialNames.contains(name))
          .forEach(result::add);
    }
    return List.copyOf(result);
  }

  private static void writeContents(Encoder out, List<MemberName> names) {
    out.writeByte(FORMAT_VERSION);
    out.writeList(names, ValueCodec::writeName);
  }

  private static List<MemberName> readContents(Decoder in) {
    int version = in.readByte();
    if (version != FORMAT_VERSION) {
      throw new MalformedDataException("unknown format version " + version);
    }
    return in.readList(ValueCodec::readName);
  }
}
