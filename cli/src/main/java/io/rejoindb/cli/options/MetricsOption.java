package io.rejoindb.cli.options;

import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.http.HttpCall;
import io.rejoindb.http.HttpChannelInitializer;
import io.rejoindb.http.HttpResult;
import io.rejoindb.http.MetricSet;
import io.rejoindb.transport.Channels;
import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** {@code --metrics}, for the commands that run until they are stopped. */
public final class MetricsOption {
  @Option(
      names = "--metrics",
      paramLabel = "HOST:PORT",
      description = "Serve Prometheus metrics at this address, in plain HTTP.")
  @Nullable Address address;

  /** Serves the samples of {@code collector} until the result is closed, if the option is given. */
  public Closeable startServer(Consumer<MetricSet> collector) throws IOException {
    if (address == null) {
      return () -> {};
    }
    EventLoop eventLoop = Channels.createEventLoop("http-io");
    Closeable server = () -> eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    ChannelFuture binding =
        Channels.createServerBootstrap()
            .group(eventLoop)
            .childHandler(new HttpChannelInitializer(call -> routeCall(call, collector)))
            .bind(address.host(), address.port())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      server.close();
      throw new IOException(
          "cannot listen on --metrics " + address + ": " + binding.cause(), binding.cause());
    }
    return server;
  }

  private static HttpResult routeCall(HttpCall call, Consumer<MetricSet> collector) {
    if (!call.uri().path().equals("/metrics")) {
      return HttpResult.ofText(HttpResponseStatus.NOT_FOUND, "the only path is /metrics");
    }
    MetricSet samples = new MetricSet();
    collector.accept(samples);
    return samples.createResult();
  }
}
