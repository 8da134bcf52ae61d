package io.rejoindb.benchmarks.peer;

import static java.util.stream.Collectors.joining;

import com.google.protobuf.UnsafeByteOperations;
import io.etcd.jetcd.api.KVGrpc;
import io.etcd.jetcd.api.MaintenanceGrpc;
import io.etcd.jetcd.api.PutRequest;
import io.etcd.jetcd.api.RangeRequest;
import io.etcd.jetcd.api.RangeResponse;
import io.etcd.jetcd.api.StatusRequest;
import io.etcd.jetcd.api.StatusResponse;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.StreamObserver;
import io.rejoindb.benchmarks.peer.RetryingSender.Call;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.resp.Reply;
import io.rejoindb.testbed.history.Outcome;
import io.rejoindb.testbed.load.CommandSender;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * etcd with its default settings, except for the largest recommended quota. Each attempt goes to a
 * random connected member over gRPC, and reads are linearizable.
 */
public final class EtcdCluster extends PeerCluster {
  private static final int CHANNELS_PER_MEMBER = 2;
  private static final int MAX_MESSAGE_BYTES = 16 << 20;
  private static final long RECONNECT_INTERVAL_MILLIS = 50;
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);

  /** The channels of member {@code i} start at index {@code i * CHANNELS_PER_MEMBER}. */
  private final List<ManagedChannel> channels = new ArrayList<>();

  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Duration attemptTimeout;

  /** Starts nothing. {@code program} is looked up on the PATH unless it has a directory. */
  public EtcdCluster(Path program, Path directory, Duration attemptTimeout) throws IOException {
    super(program, directory);
    this.attemptTimeout = attemptTimeout;
    for (MemberName member : MEMBERS) {
      for (int index = 0; index < CHANNELS_PER_MEMBER; index++) {
        channels.add(openChannel(getAddress(member)));
      }
    }
    timer.scheduleWithFixedDelay(
        this::reconnectChannels, 0, RECONNECT_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  public CommandSender getSender() {
    return new RetryingSender(this::sendAttempt);
  }

  @Override
  public void close() throws IOException {
    timer.close();
    channels.forEach(ManagedChannel::shutdownNow);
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
      StatusResponse status =
          MaintenanceGrpc.newBlockingStub(
                  channels.get(MEMBERS.indexOf(member) * CHANNELS_PER_MEMBER))
              .withDeadlineAfter(STATUS_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
              .status(StatusRequest.getDefaultInstance());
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

  private void sendAttempt(Call call) {
    ManagedChannel channel = selectChannel();
    KVGrpc.KVStub stub =
        KVGrpc.newStub(channel).withDeadlineAfter(attemptTimeout.toMillis(), TimeUnit.MILLISECONDS);
    var key = UnsafeByteOperations.unsafeWrap(call.getKey());
    if (call.isWrite()) {
      var value = UnsafeByteOperations.unsafeWrap(call.getValue());
      stub.put(
          PutRequest.newBuilder().setKey(key).setValue(value).build(),
          new AttemptObserver<>(call, _ -> Reply.OK));
    } else {
      stub.range(
          RangeRequest.newBuilder().setKey(key).build(),
          new AttemptObserver<>(call, EtcdCluster::convertRange));
    }
  }

  /** Returns a random connected channel, if there is one. */
  private ManagedChannel selectChannel() {
    int firstIndex = ThreadLocalRandom.current().nextInt(channels.size());
    for (int offset = 0; offset < channels.size(); offset++) {
      ManagedChannel channel = channels.get((firstIndex + offset) % channels.size());
      if (channel.getState(false) == ConnectivityState.READY) {
        return channel;
      }
    }
    return channels.get(firstIndex);
  }

  /** Keeps gRPC's reconnection backoff, which starts at a second, out of the measurement. */
  private void reconnectChannels() {
    channels.stream()
        .filter(channel -> channel.getState(true) == ConnectivityState.TRANSIENT_FAILURE)
        .forEach(ManagedChannel::resetConnectBackoff);
  }

  private static ManagedChannel openChannel(Address address) {
    return NettyChannelBuilder.forAddress(new InetSocketAddress(address.host(), address.port()))
        .usePlaintext()
        .directExecutor()
        .disableRetry()
        .flowControlWindow(MAX_MESSAGE_BYTES)
        .maxInboundMessageSize(MAX_MESSAGE_BYTES)
        .build();
  }

  private static Reply convertRange(RangeResponse response) {
    return response.getKvsCount() == 0
        ? Reply.NULL
        : Reply.bulk(response.getKvs(0).getValue().toByteArray());
  }

  /** Ends an attempt when its RPC ends; an error can follow a response. */
  private static final class AttemptObserver<T> implements StreamObserver<T> {
    private final Call call;
    private final Function<T, Reply> converter;
    private Reply reply = Reply.error("ERR the RPC ended without a response");

    AttemptObserver(Call call, Function<T, Reply> converter) {
      this.call = call;
      this.converter = converter;
    }

    @Override
    public void onNext(T response) {
      reply = converter.apply(response);
    }

    @Override
    public void onCompleted() {
      call.completeAttempt(reply);
    }

    @Override
    public void onError(Throwable error) {
      call.failAttempt(Outcome.UNKNOWN, Status.fromThrowable(error).getCode().name());
    }
  }
}
