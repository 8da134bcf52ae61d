package io.rejoindb.benchmarks.peer;

import com.google.protobuf.UnsafeByteOperations;
import io.etcd.jetcd.api.KVGrpc;
import io.etcd.jetcd.api.MaintenanceGrpc;
import io.etcd.jetcd.api.PutRequest;
import io.etcd.jetcd.api.RangeRequest;
import io.etcd.jetcd.api.RangeResponse;
import io.etcd.jetcd.api.StatusRequest;
import io.etcd.jetcd.api.StatusResponse;
import io.grpc.ChannelCredentials;
import io.grpc.ConnectivityState;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.StreamObserver;
import io.rejoindb.benchmarks.peer.RetryingSender.Call;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.resp.Reply;
import io.rejoindb.testbed.history.Outcome;
import io.rejoindb.testbed.load.CommandSender;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A client of one etcd group. Each attempt goes to a random connected member; reads are
 * linearizable.
 */
public final class EtcdClient implements GroupClient {
  public static final Duration DEFAULT_ATTEMPT_TIMEOUT = Duration.ofMillis(500);

  private static final int MAX_MESSAGE_BYTES = 16 << 20;
  private static final long RECONNECT_INTERVAL_MILLIS = 50;
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);
  private static final ScheduledExecutorService TIMER =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());

  private final List<ManagedChannel> channels;
  private final ScheduledFuture<?> reconnection;
  private final Duration attemptTimeout;

  /** Opens a channel for each of {@code addresses}, with TLS if {@code caFile} is not null. */
  public EtcdClient(List<Address> addresses, @Nullable Path caFile, Duration attemptTimeout)
      throws IOException {
    this.attemptTimeout = attemptTimeout;
    ChannelCredentials credentials =
        caFile == null
            ? InsecureChannelCredentials.create()
            : TlsChannelCredentials.newBuilder().trustManager(caFile.toFile()).build();
    channels = addresses.stream().map(address -> openChannel(address, credentials)).toList();
    reconnection =
        TIMER.scheduleWithFixedDelay(
            this::reconnectChannels, 0, RECONNECT_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  public CommandSender getSender() {
    return new RetryingSender(this::sendAttempt);
  }

  @Override
  public void close() {
    reconnection.cancel(false);
    channels.forEach(ManagedChannel::shutdownNow);
  }

  /** Returns the index of the leader's address. Every member must be running or starting. */
  public int waitForLeaderIndex() throws IOException {
    long deadlineNanos = System.nanoTime() + RetryingSender.TIMEOUT.toNanos();
    for (int index = 0;
        System.nanoTime() - deadlineNanos < 0;
        index = (index + 1) % channels.size()) {
      StatusResponse status =
          MaintenanceGrpc.newBlockingStub(channels.get(index))
              .withWaitForReady()
              .withDeadlineAfter(RetryingSender.TIMEOUT)
              .status(StatusRequest.getDefaultInstance());
      if (status.getLeader() == status.getHeader().getMemberId()) {
        return index;
      }
    }
    throw new IOException(
        "no etcd member leads after " + RetryingSender.TIMEOUT.toSeconds() + " s");
  }

  StatusResponse queryStatus(int addressIndex) {
    return MaintenanceGrpc.newBlockingStub(channels.get(addressIndex))
        .withDeadlineAfter(STATUS_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .status(StatusRequest.getDefaultInstance());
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
          new AttemptObserver<>(call, EtcdClient::convertRange));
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

  private static ManagedChannel openChannel(Address address, ChannelCredentials credentials) {
    return NettyChannelBuilder.forAddress(
            new InetSocketAddress(address.host(), address.port()), credentials)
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
