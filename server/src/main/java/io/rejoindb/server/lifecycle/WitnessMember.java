package io.rejoindb.server.lifecycle;

import io.rejoindb.config.Settings;
import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogSummary;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.port.StopReason;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.server.core.Core;
import io.rejoindb.server.node.LifecycleEvent;
import io.rejoindb.server.volume.NoLogStorage;
import io.rejoindb.server.volume.StorageMetrics;
import io.rejoindb.server.volume.ThreadedWitnessStorage;
import io.rejoindb.storage.StorageOptions;
import io.rejoindb.storage.WitnessVolume;
import io.rejoindb.storage.identity.VolumeOwner;
import io.rejoindb.topology.Gossip;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A witness process: one core per group, all on one event loop and one volume. */
final class WitnessMember implements Member {
  private final Node node;
  private final SupersededGroups supersededGroups;

  private volatile @Nullable ThreadedWitnessStorage latestStorage;

  WitnessMember(Node node) {
    this.node = node;
    this.supersededGroups = new SupersededGroups(node);
    Gossip.servePeerAddresses(node.getConnector(), node.getNetwork()::listPeerAddresses);
  }

  @Override
  public Optional<StorageMetrics> findStorageMetrics() {
    return findWitnessStorage().map(ThreadedWitnessStorage::getMetrics);
  }

  @Override
  public Optional<ThreadedWitnessStorage> findWitnessStorage() {
    return Optional.ofNullable(latestStorage);
  }

  @Override
  public OpenVolume openVolume(LocalDisk disk, boolean opensStore) throws IOException {
    List<GroupId> groups = supersededGroups.listOtherGroups();
    VolumeOwner owner = new VolumeOwner(node.getConfig().getClusterId(), null, node.getName());
    WitnessVolume volume =
        WitnessVolume.open(disk, owner, groups, StorageOptions.DEFAULT, node.getRandom());
    if (volume.getCorruptionFoundAtOpen() != null) {
      node.logEvent(LifecycleEvent.VOLUME_CORRUPT, volume.getCorruptionFoundAtOpen());
    }
    node.logEvent(LifecycleEvent.GENERATION_OPENED, "for " + groups.size() + " groups");
    // The volume is not thread-safe, so it is read before any core can write to it.
    List<DurableState> states = groups.stream().map(volume::getState).toList();
    ThreadedWitnessStorage storage =
        new ThreadedWitnessStorage(volume, node.getEventLoop(), new StorageEvents(node, _ -> {}));
    latestStorage = storage;
    storage.startScrubbing(node.getConfig().get(Settings.SCRUB_INTERVAL));
    for (int index = 0; index < groups.size(); index++) {
      new WitnessedGroup(groups.get(index), storage, states.get(index)).start();
    }
    return new OpenVolume() {
      @Override
      public void setDataAside() {
        // Opening sets corrupt data aside, and later damage is repaired from memory.
      }

      @Override
      public void close() throws IOException {
        storage.close();
      }
    };
  }

  /** One core with its storage port. It remembers the last state, for the core that succeeds it. */
  private final class WitnessedGroup extends NoLogStorage {
    private final GroupId group;
    private final ThreadedWitnessStorage storage;
    private final Core core;
    private DurableState state;

    WitnessedGroup(GroupId group, ThreadedWitnessStorage storage, DurableState state) {
      this.group = group;
      this.storage = storage;
      this.state = state;
      this.core = node.getCoreHost().createCore(group, MemberKind.WITNESS, this::onCoreStopped);
    }

    void start() {
      core.start(state, LogSummary.EMPTY, this);
    }

    @Override
    public void saveState(DurableState newState, Runnable onDurable) {
      state = newState;
      storage.forGroup(group, core).saveState(newState, onDurable);
    }

    private void onCoreStopped(StopReason reason, String detail) {
      switch (reason) {
        case SUPERSEDED -> supersededGroups.addGroup(group, detail);
        case HISTORY_REPLACED -> {
          node.getEventLog().logEvent(group, LifecycleEvent.HISTORY_REPLACED, detail);
          DurableState emptyState =
              state.withoutData().withNewGeneration(GenerationId.draw(node.getRandom()));
          storage
              .forGroup(group, node.getEventLoop())
              .saveState(emptyState, new WitnessedGroup(group, storage, emptyState)::start);
        }
        case VOLUME_REFUSED -> {
          node.getEventLog().logEvent(group, LifecycleEvent.VOLUME_REFUSED, detail);
          node.getCoreHost()
              .startRefusedCore(
                  group,
                  MemberKind.WITNESS,
                  null,
                  (_, cause) -> supersededGroups.addGroup(group, cause));
        }
      }
    }
  }
}
