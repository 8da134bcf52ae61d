package io.rejoindb.benchmarks.peer;

import static java.util.stream.Collectors.joining;

import io.etcd.jetcd.api.StatusResponse;
import io.grpc.StatusRuntimeException;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.load.CommandSender;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** etcd with its default settings, except for the largest recommended quota. */
public final class EtcdCluster extends PeerCluster {
  private static final int CHANNELS_PER_MEMBER = 2;

  private final EtcdClient client;

  /** Starts nothing. {@code program} is looked up on the PATH unless it has a directory. */
  public EtcdCluster(Path program, Path directory, Duration attemptTimeout) throws IOException {
    super(program, directory);
    List<Address> addresses = MEMBERS.stream().map(this::getAddress).toList();
    client =
        new EtcdClient(
            Collections.nCopies(CHANNELS_PER_MEMBER, addresses).stream()
                .flatMap(List::stream)
                .toList(),
            null,
            attemptTimeout);
  }

  @Override
  public CommandSender getSender() {
    return client.getSender();
  }

  @Override
  public void close() throws IOException {
    client.close();
    super.close();
  }

  @Override
  protected List<String> createArguments(MemberName member, Path volume) {
    String clientUrl = "http://" + getAddress(member);
    String peerUrl = "http://" + getPeerAddress(member);
    return List.of(
        "--name=" + member,
        "--data-dir=" + volume,
        "--listen-client-urls=" + clientUrl,
        "--advertise-client-urls=" + clientUrl,
        "--listen-peer-urls=" + peerUrl,
        "--initial-advertise-peer-urls=" + peerUrl,
        MEMBERS.stream()
            .map(name -> name + "=http://" + getPeerAddress(name))
            .collect(joining(",", "--initial-cluster=", "")),
        "--quota-backend-bytes=" + (8L << 30));
  }

  @Override
  protected Optional<MemberStatus> queryStatus(MemberName member) {
    try {
      StatusResponse status = client.queryStatus(MEMBERS.indexOf(member));
      // The commit index: this version of the API has no field for the applied index.
      return Optional.of(
          new MemberStatus(
              status.getLeader() == status.getHeader().getMemberId(),
              status.getRaftTerm(),
              status.getRaftIndex()));
    } catch (StatusRuntimeException _) {
      return Optional.empty();
    }
  }
}
