package io.rejoindb.simulation.host;

import io.rejoindb.consensus.model.LogSummary;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.ProcessId;
import io.rejoindb.consensus.model.ReplicaIdentity;
import io.rejoindb.consensus.model.VolumeOffer;
import io.rejoindb.consensus.model.VolumeUse;
import io.rejoindb.consensus.port.StopReason;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.storage.identity.VolumeRefusedException;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Locks and opens a process's volume, and starts the cores that suit what it finds there. */
final class CoreLauncher {
  private final Cluster cluster;
  private final Environment environment;
  private final ReplicaProcess process;
  private final SimulatedVolume volume;
  private @Nullable CoreHost core;
  private @Nullable CoreHost donor;
  private @Nullable MemberName offeredOwner;
  private boolean refused;
  private boolean waitedForLock;

  CoreLauncher(Cluster cluster, ReplicaProcess process) {
    this.cluster = cluster;
    this.environment = cluster.getEnvironment();
    this.process = process;
    this.volume = process.getVolume();
  }

  @Nullable CoreHost getCore() {
    return core;
  }

  List<CoreHost> listCores() {
    return Stream.of(core, donor).filter(Objects::nonNull).toList();
  }

  boolean hasRefusedVolume() {
    return refused;
  }

  void openVolume() {
    ReplicaProcess holder = volume.getLockHolder();
    if (holder != null && holder != process) {
      if (!waitedForLock) {
        waitedForLock = true;
        environment.counters().increment(RarePath.WAITED_FOR_LOCK);
      }
    } else {
      volume.setLockHolder(process);

      cluster.notifyObservers(observer -> observer.onVolumeLocked(process));
      if (!process.isDiskHung() && process.runOnDisk(this::openLockedVolume)) {
        return;
      }
    }
    process.schedule(HostSettings.RETRY_INTERVAL, this::openVolume);
  }

  private void openLockedVolume() throws IOException {
    VolumeAccess access;
    try {
      access =
          VolumeAccess.open(
              process.getMember(),
              process.getDisk(),
              new SimulatedStore.Factory(),
              cluster.getSettings().storage(),
              environment.random());
    } catch (VolumeRefusedException refusal) {
      environment.trace().recordDecision(process, () -> "refuses: " + refusal.getMessage());
      refuseVolume(readOffer());
      return;
    }
    volume.setOwner(process.getMember());
    if (access.hasFoundCorruption()) {
      environment.counters().increment(RarePath.CORRUPT_DATA_SET_ASIDE);
    }
    startOwnCore(VolumeUse.OWN, access);
  }

  private @Nullable SimulatedOffer readOffer() throws IOException {
    try {
      return new SimulatedOffer(process, cluster.getSettings().storage(), this::onOfferOutdated);
    } catch (VolumeRefusedException | CorruptDataException unusable) {
      return null;
    }
  }

  private void refuseVolume(@Nullable SimulatedOffer offer) {
    environment.counters().increment(RarePath.VOLUME_REFUSED);
    refused = true;
    offeredOwner = offer == null ? null : offer.getLog().owner().member();
    if (!process.getMember().isOfOtherGroup()) {
      startOwnCore(VolumeUse.REFUSED, new VolumeAccess.Refused());
    }
    if (offer == null) {
      releaseLock();
    } else {
      startDonor(offer);
      process.schedule(process.getVerificationTime(), () -> finishVerification(offer));
    }
  }

  private void finishVerification(SimulatedOffer offer) {
    CoreHost host = donor;
    if (host != null
        && process.runOnDisk(() -> {
          LogSummary verified = offer.verifyVolume().getLogSummary();
          host.deliver(replica -> replica.setOfferedLog(verified));
        })) {
      announceOffer(new VolumeOffer(offer.getLog().owner().member(), true));
    }
    releaseLock();
  }

  private void announceOffer(@Nullable VolumeOffer offer) {
    listCores().forEach(host -> host.deliver(replica -> replica.setVolumeOffer(offer)));
  }

  private void startDonor(SimulatedOffer offer) {
    environment.counters().increment(RarePath.DONOR_STARTED);
    donor =
        createCore(
            offer.getLog().owner().member(),
            MemberKind.DATA,
            VolumeUse.DONOR,
            new VolumeAccess.Donor(offer));
    donor.start();
  }

  private void onOfferOutdated() {
    environment.counters().increment(RarePath.DONOR_OFFER_OUTDATED);
    closeDonor();
  }

  private void closeDonor() {
    if (donor != null) {
      donor.close(true);
      donor = null;
      announceOffer(null);
    }
  }

  private void startOwnCore(VolumeUse use, VolumeAccess access) {
    core = createCore(process.getMember().name(), process.getMember().kind(), use, access);
    core.start();
  }

  private CoreHost createCore(
      MemberName name, MemberKind kind, VolumeUse use, VolumeAccess access) {
    Peer self = new Peer(name, ProcessId.draw(environment.random()));
    ReplicaIdentity identity =
        new ReplicaIdentity(
            VolumeAccess.GROUP, self, kind, use, process.getAddress(), offeredOwner);
    return new CoreHost(cluster, process, identity, access);
  }

  void onCoreStopped(CoreHost stopped, StopReason reason) {
    if (stopped == donor) {
      closeDonor();
    } else if (stopped == core) {
      switch (reason) {
        case SUPERSEDED -> process.exit(ExitCause.SUPERSEDED);
        case HISTORY_REPLACED -> {
          environment.counters().increment(RarePath.HISTORY_REPLACED);
          setDataAside();
        }
        case VOLUME_REFUSED -> {
          closeCores(true);
          refuseVolume(null);
        }
      }
    }
  }

  void handleCorruption() {
    if (refused) {
      closeDonor();
    } else {
      setDataAside();
    }
  }

  private void setDataAside() {
    if (core != null) {
      VolumeAccess access = core.getStorage().getAccess();
      closeCores(true);
      volume.endLineage();
      process.schedule(0, () -> reopenWithoutData(access));
    }
  }

  private void reopenWithoutData(VolumeAccess access) {
    if (process.runOnDisk(access::setDataAside)) {
      openVolume();
    } else {
      process.schedule(HostSettings.RETRY_INTERVAL, () -> reopenWithoutData(access));
    }
  }

  void closeCores(boolean resetConnections) {
    listCores().forEach(closed -> closed.close(resetConnections));
    core = null;
    donor = null;
  }

  void releaseLock() {
    if (volume.getLockHolder() == process) {
      volume.setLockHolder(null);
    }
  }
}
