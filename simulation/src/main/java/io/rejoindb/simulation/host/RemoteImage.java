package io.rejoindb.simulation.host;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.storage.ImageProvider;
import io.rejoindb.storage.image.Chunk;
import io.rejoindb.storage.image.ChunkRequest;
import io.rejoindb.storage.image.ImageManifest;
import io.rejoindb.storage.image.ImageSource;
import io.rejoindb.storage.image.ImageUnavailableException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An image on another process. A fault there befalls that process, and fails the transfer. */
final class RemoteImage implements ImageSource {
  private interface Request<T> {
    T perform() throws IOException;
  }

  private final Cluster cluster;
  private final CoreHost receiver;
  private final CoreHost sender;
  private @Nullable ImageSource source;

  private RemoteImage(Cluster cluster, CoreHost receiver, CoreHost sender) {
    this.cluster = cluster;
    this.receiver = receiver;
    this.sender = sender;
  }

  static RemoteImage export(Cluster cluster, CoreHost receiver, Peer peer, boolean includeLog)
      throws ImageUnavailableException {
    CoreHost sender = cluster.findCore(peer);
    if (sender == null) {
      throw new ImageUnavailableException(peer + " has stopped");
    }
    ImageProvider provider =
        switch (sender.getStorage().getAccess()) {
          case VolumeAccess.Data data -> data.volume();
          case VolumeAccess.Donor donor -> donor.offer();
          default -> throw new ImageUnavailableException(sender + " has no log");
        };
    RemoteImage image = new RemoteImage(cluster, receiver, sender);
    image.source = image.performRemotely(() -> provider.exportImage(includeLog));
    return image;
  }

  @Override
  public ImageManifest getManifest() {
    return requireNonNull(source).getManifest();
  }

  @Override
  public Chunk readChunk(ChunkRequest request) throws IOException {
    return performRemotely(() -> requireNonNull(source).readChunk(request));
  }

  @Override
  public void verifyFiles() throws IOException {
    performRemotely(() -> {
      requireNonNull(source).verifyFiles();
      return true;
    });
  }

  @Override
  public List<LogEntry> readEntries(LogIndex firstIndex) throws IOException {
    return performRemotely(() -> requireNonNull(source).readEntries(firstIndex));
  }

  @Override
  public void close() {
    ReplicaProcess process = sender.getProcess();
    process.schedule(
        0,
        () -> {
          if (!sender.isClosed()) {
            process.runOnDisk(requireNonNull(source)::close);
          }
        });
  }

  private <T> T performRemotely(Request<T> request) throws ImageUnavailableException {
    ReplicaProcess process = sender.getProcess();
    List<T> results = new ArrayList<>(1);
    if (!sender.isClosed()
        && !process.isPaused()
        && !process.isDiskHung()
        && cluster
            .getNetwork()
            .getLinks()
            .canConnect(process.getAddress(), receiver.getProcess().getAddress())) {
      process.runOnDisk(() -> {
        sender.getStorage().getAccess().checkUnchanged();
        results.add(request.perform());
      });
    }
    if (results.isEmpty()) {
      throw new ImageUnavailableException(sender + " does not deliver the image");
    }
    return results.getFirst();
  }
}
