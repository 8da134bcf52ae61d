package io.rejoindb.simulation.serving;

import io.netty.channel.Channel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.LengthFieldPrepender;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.frontend.Frontend;
import io.rejoindb.server.node.CoreView;
import io.rejoindb.server.standby.ForwardingLinks;
import io.rejoindb.simulation.host.Cluster;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.topology.Topology;
import io.rejoindb.transport.Purpose;
import java.net.ConnectException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The production forwarding of one process. Confined to its core's event loop. */
final class StandbyHost {
  private final Cluster cluster;
  private final ReplicaProcess process;
  private final ProcessThreads threads;
  private final SimulatedEventLoop coreLoop;
  private final Function<ReplicaProcess, StandbyHost> hostFinder;
  private final ForwardingLinks forwardingLinks;
  private final List<PeerConnection.End> sockets = new ArrayList<>();

  StandbyHost(
      Cluster cluster,
      ReplicaProcess process,
      ProcessThreads threads,
      SimulatedEventLoop coreLoop,
      Topology topology,
      Frontend frontend,
      Function<ReplicaProcess, StandbyHost> hostFinder) {
    this.cluster = cluster;
    this.process = process;
    this.threads = threads;
    this.coreLoop = coreLoop;
    this.hostFinder = hostFinder;
    forwardingLinks =
        new ForwardingLinks(
            process.getMember().name(), coreLoop, this::connect, topology, frontend);
  }

  void onViewChanged(CoreView view) {
    forwardingLinks.onViewChanged(view);
  }

  void closeSocketsAtExit() {
    sockets.stream()
        .filter(socket -> socket.channel.isOpen())
        .forEach(PeerConnection.End::onClosed);
  }

  private CompletableFuture<Channel> connect(Purpose purpose, MemberName name, Address address) {
    for (ReplicaProcess other : cluster.listProcesses()) {
      if (other.getAddress().equals(address) && other.getMember().name().equals(name)) {
        PeerConnection connection = new PeerConnection(cluster, process, other);
        StandbyHost acceptor = hostFinder.apply(other);
        var _ =
            acceptor
                .registerSocket(connection.acceptor, purpose)
                .thenAccept(channel ->
                    acceptor.forwardingLinks.acceptChannel(process.getMember().name(), channel));
        return registerSocket(connection.initiator, purpose);
      }
    }
    return CompletableFuture.failedFuture(
        new ConnectException(name + " does not run at " + address));
  }

  private CompletableFuture<Channel> registerSocket(PeerConnection.End socket, Purpose purpose) {
    sockets.add(socket);
    Channel channel = socket.channel;
    channel
        .pipeline()
        .addLast(
            new LengthFieldBasedFrameDecoder(
                purpose.getMaxFrameLength(), 0, Integer.BYTES, 0, Integer.BYTES),
            new LengthFieldPrepender(Integer.BYTES));
    CompletableFuture<Channel> registered = new CompletableFuture<>();
    coreLoop
        .register(channel)
        .addListener(_ ->
            coreLoop.execute(() -> {
              channel.config().setAutoRead(true);
              registered.complete(channel);
              channel.pipeline().addLast(threads.createFailureHandler());
            }));
    return registered;
  }
}
