package io.rejoindb.storage;

import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.codec.MalformedDataException;
import io.rejoindb.consensus.codec.StateCodec;
import io.rejoindb.consensus.codec.ValueCodec;
import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.ReadErrors;
import io.rejoindb.storage.identity.Identity;
import io.rejoindb.storage.identity.VolumeOwner;
import io.rejoindb.storage.identity.VolumeRoot;
import io.rejoindb.storage.log.Log;
import io.rejoindb.storage.log.LogOptions;
import io.rejoindb.storage.log.LogReader;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The volume of a witness process: the durable state of each of its groups. Not thread-safe.
 *
 * <p>A save is one log entry with the states that changed, so any number of groups share one write
 * and one sync. The first entry after a segment roll holds every state, and replaces older
 * segments.
 */
public final class WitnessVolume implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WitnessVolume.class);

  private final Disk disk;
  private final VolumeRoot root;
  private final StorageOptions options;
  private final Log log;
  private final SortedMap<GroupId, DurableState> states;

  private record GroupState(GroupId group, DurableState state) {}

  private WitnessVolume(
      Disk disk,
      VolumeRoot root,
      StorageOptions options,
      Log log,
      SortedMap<GroupId, DurableState> states) {
    this.disk = disk;
    this.root = root;
    this.options = options;
    this.log = log;
    this.states = states;
  }

  /**
   * Opens the volume of {@code owner} or claims an empty one, and durably opens a new generation
   * for each of {@code groups}. A corrupt volume is set aside and starts empty.
   *
   * @throws VolumeRefusedException for any other volume, which is not modified
   */
  public static WitnessVolume open(
      Disk disk,
      VolumeOwner owner,
      Collection<GroupId> groups,
      StorageOptions options,
      RandomGenerator random)
      throws IOException {
    VolumeRoot root = VolumeRoot.open(disk, owner, options.log().blockSize());
    SortedMap<GroupId, DurableState> states = new TreeMap<>();
    Log log = root.openData(new WitnessDataFormat(disk, options.log(), random, states));
    WitnessVolume volume = new WitnessVolume(disk, root, options, log, states);
    Map<GroupId, DurableState> opened = new TreeMap<>();
    for (GroupId group : groups) {
      opened.put(group, volume.getState(group).withNewGeneration(GenerationId.draw(random)));
    }
    try {
      volume.saveStates(opened);
    } catch (IOException failure) {
      try (volume) {
        throw failure;
      }
    }
    return volume;
  }

  /** Returns the states on the witness volume with {@code identity}, without modifying it. */
  public static SortedMap<GroupId, DurableState> readStates(
      Disk disk, Identity identity, StorageOptions options) throws IOException {
    return replayLog(openLogReadOnly(disk, identity, options));
  }

  private static LogReader openLogReadOnly(Disk disk, Identity identity, StorageOptions options)
      throws IOException {
    String logPath = new DataDirectory(disk, identity.getDataDirectory()).getLogPath();
    return LogReader.openReadOnly(disk, logPath, options.log());
  }

  /** Returns the state that was saved last for {@code group}. */
  public DurableState getState(GroupId group) {
    return states.getOrDefault(group, DurableState.EMPTY);
  }

  /** Returns the corruption for which {@link #open} set the data aside, or null. */
  public @Nullable String getCorruptionFoundAtOpen() {
    return root.getCorruption();
  }

  /** Durably and atomically saves {@code changed}. May be repeated after a full disk. */
  public void saveStates(Map<GroupId, DurableState> changed) throws IOException {
    LogIndex index = log.getRange().lastIndex().next();
    boolean spansSegments = log.getSizeBytesFrom(LogIndex.ZERO) > log.getSizeBytesFrom(index);
    SortedMap<GroupId, DurableState> written = new TreeMap<>(spansSegments ? states : Map.of());
    written.putAll(changed);
    appendStates(index, written);
    states.putAll(changed);
    if (spansSegments) {
      log.compact(index.previous(), 0);
    }
  }

  /**
   * Reads the volume as {@link #open} would, and writes the states again unless it finds them all.
   * It also repairs a damaged identity copy. May be repeated after a full disk.
   *
   * @return whether the log was intact
   */
  public boolean verifyAndRepairFiles() throws IOException {
    root.repairIdentity();
    String damage;
    try {
      LogReader stored = openLogReadOnly(disk, root.getIdentity(), options);
      if (!stored.hasDamagedLastBatch() && replayLog(stored).equals(states)) {
        return true;
      }
      damage = "it lacks saved states";
    } catch (IOException failure) {
      ReadErrors.throwUnlessDamage(failure);
      damage = failure.getMessage();
    }
    LOGGER.error("Repairing the log from the states in memory: {}", damage);
    // Replacing every entry atomically starts a segment that refers to no other.
    appendStates(log.getRange().base().index().next(), states);
    log.reclaimSpace(LogIndex.ZERO); // An unreadable file must not be recycled.
    return false;
  }

  private void appendStates(LogIndex index, SortedMap<GroupId, DurableState> written)
      throws IOException {
    byte[] payload = Encoder.encode(written, WitnessVolume::writeStates);
    log.append(List.of(new DataEntry(new LogPosition(Term.ZERO, index), payload)));
  }

  @Override
  public void close() throws IOException {
    log.close();
  }

  private static SortedMap<GroupId, DurableState> replayLog(LogReader log) throws IOException {
    SortedMap<GroupId, DurableState> states = new TreeMap<>();
    try {
      log.scanEntries(
          log.getRange().base().index().next(),
          entry -> {
            if (entry instanceof DataEntry data) {
              Decoder.decode(
                      ByteBuffer.wrap(data.payload()),
                      in -> in.readList(WitnessVolume::readGroupState))
                  .forEach(saved -> states.put(saved.group(), saved.state()));
            }
          });
    } catch (MalformedDataException malformed) {
      throw new CorruptDataException("a saved witness state is malformed", malformed);
    }
    return states;
  }

  private static void writeStates(Encoder out, SortedMap<GroupId, DurableState> states) {
    out.writeInt(states.size());
    states.forEach((group, state) -> {
      ValueCodec.writeGroupId(out, group);
      StateCodec.writeState(out, state);
    });
  }

  private static GroupState readGroupState(Decoder in) {
    return new GroupState(ValueCodec.readGroupId(in), StateCodec.readState(in));
  }

  /** Opening fills {@code states}. */
  private record WitnessDataFormat(
      Disk disk, LogOptions options, RandomGenerator random, Map<GroupId, DurableState> states)
      implements VolumeRoot.DataFormat<Log> {
    @Override
    public void create(String path) throws IOException {
      String logPath = new DataDirectory(disk, path).getLogPath();
      Log.create(disk, logPath, options, random.nextLong(), LogPosition.ZERO).close();
    }

    @Override
    public boolean isUnused(String path) throws IOException {
      return new DataDirectory(disk, path).isUnused(options);
    }

    @Override
    public Log open(String path) throws IOException {
      Log log =
          Log.open(disk, new DataDirectory(disk, path).getLogPath(), options, random.nextLong());
      try {
        states.putAll(replayLog(log));
        return log;
      } catch (IOException failure) {
        try (log) {
          throw failure;
        }
      }
    }
  }
}
