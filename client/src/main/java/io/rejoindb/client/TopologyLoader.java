package io.rejoindb.client;

import io.rejoindb.resp.Reply;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Loads {@code CLUSTER SLOTS} from a few random seeds and known members at a time. */
final class TopologyLoader {
  private static final byte[][] SLOTS_REQUEST = Arguments.encodeAll("CLUSTER", "SLOTS");

  /** Exempts this client, which routes only by slot, from the wait for a confirmed map. */
  private static final byte[][] LIBRARY_REQUEST =
      Arguments.encodeAll("CLIENT", "SETINFO", "LIB-NAME", "rejoindb");

  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** A reply grows with the cluster, so this bounds the bytes per second of repeated loads. */
  private static final long INTERVAL_NANOS_PER_MEMBER = TimeUnit.MICROSECONDS.toNanos(500);

  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final int SEED_SAMPLE_SIZE = 3;

  private final IoContext context;
  private final Consumer<List<GroupLayout>> listener;
  private final KnownServers knownServers;
  private long lastStartNanos;
  private boolean isSupplierRunning;
  private @Nullable Throwable lastFailure;

  TopologyLoader(IoContext context, Consumer<List<GroupLayout>> listener) {
    this.context = context;
    this.listener = listener;
    this.knownServers = context.identity().knownServers;
    this.lastStartNanos = context.getNanos() - MIN_INTERVAL_NANOS;
  }

  @Nullable Throwable getLastFailure() {
    return lastFailure;
  }

  /** Starts a load, unless one has started recently. */
  void requestLoad() {
    long nowNanos = context.getNanos();
    long intervalNanos =
        Math.max(MIN_INTERVAL_NANOS, knownServers.getMembers().size() * INTERVAL_NANOS_PER_MEMBER);
    if (isSupplierRunning || nowNanos - lastStartNanos < intervalNanos) {
      return;
    }
    lastStartNanos = nowNanos;
    CompletableFuture.supplyAsync(
            () ->
                context.settings().seedSupplier().get().stream().map(ServerAddress::parse).toList(),
            context.host().getBlockingExecutor())
        .whenCompleteAsync(
            (seeds, failure) ->
                IoContext.runReportingFailure(() -> onSeedsSupplied(seeds, failure)),
            context.host().getEventLoop());
    isSupplierRunning = true;
  }

  private void onSeedsSupplied(@Nullable List<ServerAddress> seeds, @Nullable Throwable failure) {
    isSupplierRunning = false;
    Set<ServerAddress> sources = new LinkedHashSet<>(drawSample(knownServers.getMembers(), 1));
    sources.addAll(drawSample(knownServers.listRecentLeaders(), 1));
    if (seeds == null) {
      lastFailure = failure;
    } else {
      sources.addAll(drawSample(seeds, SEED_SAMPLE_SIZE));
    }
    sources.forEach(this::loadFrom);
  }

  private <T> List<T> drawSample(List<T> addresses, int sampleSize) {
    List<T> shuffled = new ArrayList<>(addresses);
    Collections.shuffle(shuffled, context.host().getRandom());
    return shuffled.subList(0, Math.min(sampleSize, shuffled.size()));
  }

  /** Error replies and malformed replies are thrown, and so close the connection. */
  private void loadFrom(ServerAddress address) {
    Connection connection = new Connection(context, address, this::onConnectionClosed);
    connection.open(
        context.identity().getClusterId().isPresent()
            ? List.<byte[][]>of(context.identity().createSessionRequest())
            : List.of(),
        ips -> drawSample(ips, ips.size()));
    connection.send(Request.createInternal(ClusterIdentity.WATERMARK_REQUEST, this::checkCluster));
    connection.send(Request.createInternal(LIBRARY_REQUEST, reply -> {}));
    connection.send(
        Request.createInternal(
            SLOTS_REQUEST,
            reply -> {
              List<GroupLayout> groups = GroupLayout.parseAll(checkNotError(reply));
              knownServers.setMembers(
                  groups.stream().flatMap(group -> group.members().stream()).toList());
              connection.close(new IOException("topology loaded"));
              lastFailure = null;
              listener.accept(groups);
            }));
    context.scheduleTask(
        TIMEOUT_NANOS,
        () -> connection.close(new IOException(address + " did not answer CLUSTER SLOTS")));
  }

  private void checkCluster(Reply reply) {
    if (!context.identity().pinClusterId(checkNotError(reply))) {
      throw new IllegalStateException("the seeds belong to different clusters");
    }
  }

  private static Reply checkNotError(Reply reply) {
    if (reply instanceof Reply.SimpleError error) {
      throw new ErrorReplyException(error);
    }
    return reply;
  }

  private void onConnectionClosed(Connection connection, Throwable cause) {
    // An error reply explains more than another seed's refused connection.
    if (cause instanceof ErrorReplyException || !(lastFailure instanceof ErrorReplyException)) {
      lastFailure = cause;
    }
  }
}
