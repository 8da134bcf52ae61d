package io.rejoindb.storage;

import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.storage.identity.Identity;
import io.rejoindb.storage.identity.IdentityFiles;
import io.rejoindb.storage.identity.VolumeOwner;
import io.rejoindb.storage.identity.VolumeRefusedException;
import io.rejoindb.storage.identity.VolumeRoot;
import io.rejoindb.storage.log.LogReader;
import io.rejoindb.storage.state.AppliedState;
import io.rejoindb.storage.state.StateStore;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads and verifies any volume without modifying it, going on past damage where it can. */
public final class VolumeInspector {
  private interface Check {
    void run() throws IOException;
  }

  private final Disk disk;
  private final StateStore.Factory stores;
  private final StorageOptions options;
  private final SortedMap<GroupId, DurableState> states = new TreeMap<>();
  private final Set<String> problems = new LinkedHashSet<>();
  private @Nullable VolumeOwner owner;
  private @Nullable LogReader log;
  private @Nullable AppliedState applied;
  private @Nullable MembershipEntry membership;

  private VolumeInspector(Disk disk, StateStore.Factory stores, StorageOptions options) {
    this.disk = disk;
    this.stores = stores;
    this.options = options;
  }

  /** Inspects the volume on {@code disk}, whose lock the caller holds. */
  public static VolumeReport inspectVolume(
      Disk disk, StateStore.Factory stores, StorageOptions options) throws IOException {
    return new VolumeInspector(disk, stores, options).createReport();
  }

  private VolumeReport createReport() throws IOException {
    runCheck(this::inspectIdentity);
    return new VolumeReport(
        owner,
        states,
        log == null ? null : log.getRange(),
        applied == null ? null : applied.position(),
        membership,
        disk.list(Disk.ROOT).stream()
            .filter(name -> name.startsWith(VolumeRoot.SET_ASIDE_PREFIX))
            .toList(),
        List.copyOf(problems));
  }

  private void inspectIdentity() throws IOException {
    IdentityFiles files = IdentityFiles.read(disk);
    if (files == null) {
      return;
    }
    files
        .getDamagedNames()
        .forEach(name -> problems.add(name + " is damaged; the next start repairs it"));
    Identity identity = files.getIdentity();
    owner = identity.owner();
    GroupId group = owner.group();
    if (group != null) {
      states.put(group, identity.state());
    }
    if (identity.dataCreated() && group == null) {
      states.putAll(WitnessVolume.readStates(disk, identity, options));
    } else if (identity.dataCreated()) {
      inspectData(new DataDirectory(disk, identity.getDataDirectory()), identity.state());
    }
  }

  private void inspectData(DataDirectory directory, DurableState state) throws IOException {
    runCheck(() -> applied = stores.verify(disk, directory.findStorePath()));
    LogReader reader = LogReader.openReadOnly(disk, directory.getLogPath(), options.log());
    log = reader;
    runCheck(() -> reader.scanEntries(reader.getRange().base().index().next(), _ -> {}));
    if (applied != null) {
      DataDirectory.alignLog(reader, applied, state);
      List<MembershipEntry> memberships = DataDirectory.summarize(reader, applied).memberships();
      membership = memberships.isEmpty() ? null : memberships.getLast();
    }
  }

  private void runCheck(Check check) throws IOException {
    try {
      check.run();
    } catch (CorruptDataException | VolumeRefusedException problem) {
      problems.add(String.valueOf(problem.getMessage()));
    }
  }
}
