package io.rejoindb.simulation.host;

import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogSummary;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.storage.StorageOptions;
import io.rejoindb.storage.Volume;
import io.rejoindb.storage.WitnessVolume;
import io.rejoindb.storage.identity.VolumeOwner;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.random.RandomGenerator;

/** The production volume behind one core, in the four forms that it takes. */
sealed interface VolumeAccess {
  ClusterId CLUSTER = new ClusterId(new UUID(0, 1));
  GroupId GROUP = new GroupId(0);

  /** Opens the volume of {@code member}, which opens a new generation. */
  static VolumeAccess open(
      Member member,
      Disk disk,
      SimulatedStore.Factory stores,
      StorageOptions options,
      RandomGenerator random)
      throws IOException {
    VolumeOwner owner = new VolumeOwner(CLUSTER, member.isWitness() ? null : GROUP, member.name());
    return member.isWitness()
        ? new Witness(WitnessVolume.open(disk, owner, List.of(GROUP), options, random))
        : new Data(Volume.open(disk, owner, stores, options, random), stores);
  }

  DurableState getState();

  default LogSummary getLogSummary() {
    return LogSummary.EMPTY;
  }

  default boolean hasFoundCorruption() {
    return false;
  }

  default void saveState(DurableState state) throws IOException {
    throw new IllegalStateException("a core saves its state on a volume that is not its own");
  }

  /** Throws if another process has used the volume, which only a donor allows. */
  default void checkUnchanged() throws IOException {}

  default void setDataAside() throws IOException {
    saveState(getState().withoutData());
  }

  record Data(Volume volume, SimulatedStore.Factory stores) implements VolumeAccess {
    @Override
    public DurableState getState() {
      return volume.getState();
    }

    @Override
    public LogSummary getLogSummary() {
      return volume.getLogSummary();
    }

    @Override
    public boolean hasFoundCorruption() {
      return volume.getCorruptionFoundAtOpen() != null;
    }

    @Override
    public void saveState(DurableState state) throws IOException {
      volume.saveState(state);
    }

    @Override
    public void setDataAside() throws IOException {
      volume.getRepair().setDataAside();
    }
  }

  record Witness(WitnessVolume volume) implements VolumeAccess {
    @Override
    public DurableState getState() {
      return volume.getState(GROUP);
    }

    @Override
    public boolean hasFoundCorruption() {
      return volume.getCorruptionFoundAtOpen() != null;
    }

    @Override
    public void saveState(DurableState state) throws IOException {
      volume.saveStates(Map.of(GROUP, state));
    }
  }

  record Donor(SimulatedOffer offer) implements VolumeAccess {
    @Override
    public DurableState getState() {
      return offer.getLog().state();
    }

    @Override
    public LogSummary getLogSummary() {
      return offer.getLog().toSummary();
    }

    @Override
    public void checkUnchanged() throws IOException {
      offer.checkUnchanged();
    }
  }

  record Refused() implements VolumeAccess {
    @Override
    public DurableState getState() {
      return DurableState.EMPTY;
    }
  }
}
