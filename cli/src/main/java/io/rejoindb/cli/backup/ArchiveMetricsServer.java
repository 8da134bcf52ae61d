package io.rejoindb.cli.backup;

import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.prometheus.metrics.model.snapshots.Labels;
import io.rejoindb.backup.archiver.ArchiveState;
import io.rejoindb.backup.archiver.GroupArchiver;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.http.HttpCall;
import io.rejoindb.http.HttpChannelInitializer;
import io.rejoindb.http.HttpResult;
import io.rejoindb.http.MetricSet;
import io.rejoindb.transport.Channels;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/** Serves an archiver's {@code /metrics}, in plain HTTP. */
final class ArchiveMetricsServer implements AutoCloseable {
  private final EventLoop eventLoop = Channels.createEventLoop("http-io");
  private final List<GroupArchiver> archivers = new CopyOnWriteArrayList<>();

  ArchiveMetricsServer(Address address) throws IOException {
    ChannelFuture binding =
        Channels.createServerBootstrap()
            .group(eventLoop)
            .childHandler(new HttpChannelInitializer(this::routeCall))
            .bind(address.host(), address.port())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      close();
      throw new IOException(
          "cannot listen on --metrics " + address + ": " + binding.cause(), binding.cause());
    }
  }

  void addArchiver(GroupArchiver archiver) {
    archivers.add(archiver);
  }

  private HttpResult routeCall(HttpCall call) {
    if (!call.uri().path().equals("/metrics")) {
      return HttpResult.ofText(HttpResponseStatus.NOT_FOUND, "the only path is /metrics");
    }
    MetricSet samples = new MetricSet();
    for (GroupArchiver archiver : archivers) {
      ArchiveState state = archiver.getState();
      if (state != ArchiveState.Plain.REMOVED) {
        Labels labels = Labels.of("group", archiver.getGroup().toString());
        samples.addFlag(
            "archive_current",
            "1 if the group's archive is up to date and continues an intact backup.",
            labels,
            state == ArchiveState.Plain.CURRENT);
        samples.addGauge(
            "archive_lag_seconds",
            "Time since the synced archive last had every committed entry, or since the start.",
            labels,
            archiver.computeLag().toMillis() / 1e3);
      }
    }
    return samples.createResult();
  }

  @Override
  public void close() {
    eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }
}
