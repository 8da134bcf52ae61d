package io.rejoindb.topology;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.local.LocalAddress;
import io.netty.channel.local.LocalChannel;
import io.netty.channel.local.LocalIoHandler;
import io.netty.channel.local.LocalServerChannel;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.codec.PeerProtocol;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LeaderHint;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.model.VolumeUse;
import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.consensus.port.OutsideWatermarks;
import io.rejoindb.consensus.status.ReplicaStatus;
import io.rejoindb.transport.PeerConnector;
import io.rejoindb.transport.Purpose;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The gossip of a whole cluster on one event loop, over in-memory channels. */
final class GossipCluster implements AutoCloseable {
  static final HistoryId HISTORY_ID = new HistoryId(new UUID(1, 2));

  final ClusterLayout layout;
  volatile PeerProtocol protocol = PeerProtocol.LATEST;

  private final UUID networkId = UUID.randomUUID();
  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, LocalIoHandler.newFactory());
  private final EventLoop loop = loops.next();
  private final Map<MemberName, Member> members = new HashMap<>();

  GossipCluster(int groupCount) {
    layout = new ClusterLayout("orders", groupCount, 5, 0);
  }

  static Address getAddress(MemberName name) {
    return new Address(name.value(), 7000);
  }

  void startAll() {
    layout.getAllProcesses().forEach(this::listen);
    members.values().forEach(member -> member.gossip.start());
  }

  /** Creates a member whose gossip is not started, so it accepts connections and never answers. */
  Member listen(MemberName name) {
    return listen(name, layout);
  }

  Member listen(MemberName name, ClusterLayout configuredLayout) {
    Member member = new Member(name, configuredLayout);
    members.put(name, member);
    return member;
  }

  Member getMember(String name) {
    return members.get(new MemberName(name));
  }

  Collection<Member> getMembers() {
    return members.values();
  }

  @Override
  public void close() {
    members.values().forEach(member -> member.gossip.close().join());
    loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }

  /** One process. */
  final class Member implements PeerConnector {
    final MemberName name;
    final Topology topology;
    final Gossip gossip;
    volatile long receivedByteCount;

    private final ChannelGroup channels = new DefaultChannelGroup(loop);
    private volatile Consumer<Channel> receiver = _ -> {};
    private volatile ReplicaStatus status;

    private Member(MemberName name, ClusterLayout configuredLayout) {
      this.name = name;
      topology =
          new Topology(
              configuredLayout, name, getAddress(name), other -> Optional.of(getAddress(other)));
      gossip =
          new Gossip(
              topology,
              this,
              loop,
              () -> status,
              _ -> {},
              _ -> {},
              () -> false,
              group ->
                  layout.getMembers(group).stream()
                      .map(peer -> new MemberAddress(peer, getAddress(peer)))
                      .toList(),
              _ -> {});
      channels.add(
          new ServerBootstrap()
              .group(loop)
              .channel(LocalServerChannel.class)
              .childHandler(createInitializer(channel -> receiver.accept(channel)))
              .bind(toLocalAddress(getAddress(name)))
              .syncUninterruptibly()
              .channel());
    }

    void startLeading(long term, long commitIndex) {
      status = createStatus(new LogPosition(new Term(term), new LogIndex(commitIndex)));
      loop.execute(
          () -> gossip.onLeaderChanged(new LeaderHint(name, getAddress(name), new Term(term))));
    }

    void stop() {
      status = null;
      gossip.close().join();
      channels.close().syncUninterruptibly();
      members.remove(name);
    }

    List<Watermark> fetchWatermarks(Duration timeout) {
      CompletableFuture<List<Watermark>> result = new CompletableFuture<>();
      loop.execute(
          () -> gossip.fetchWatermarks(timeout, answers -> result.complete(answers.watermarks())));
      return result.orTimeout(30, TimeUnit.SECONDS).join();
    }

    OutsideWatermarks.Answers fetchFromQuorum(Duration timeout) {
      CompletableFuture<OutsideWatermarks.Answers> result = new CompletableFuture<>();
      loop.execute(() -> gossip.fetchFromQuorum(timeout, result::complete));
      return result.orTimeout(30, TimeUnit.SECONDS).join();
    }

    int getConnectionCount() {
      return channels.size() - 1;
    }

    @Override
    public CompletableFuture<Channel> connect(Purpose purpose, MemberName target, Address address) {
      CompletableFuture<Channel> result = new CompletableFuture<>();
      ChannelFuture attempt =
          new Bootstrap()
              .group(loop)
              .channel(LocalChannel.class)
              .handler(createInitializer(_ -> {}))
              .connect(toLocalAddress(address));
      attempt.addListener(_ -> {
        if (attempt.isSuccess()) {
          loop.execute(() -> result.complete(attempt.channel()));
        } else {
          result.completeExceptionally(attempt.cause());
        }
      });
      return result;
    }

    @Override
    public PeerProtocol getChannelProtocol(Channel channel) {
      return protocol;
    }

    @Override
    public void accept(Purpose purpose, Consumer<Channel> newReceiver) {
      receiver = newReceiver;
    }

    private LocalAddress toLocalAddress(Address address) {
      return new LocalAddress(networkId + "/" + address);
    }

    private ChannelInitializer<Channel> createInitializer(Consumer<Channel> onInitialized) {
      return new ChannelInitializer<>() {
        @Override
        protected void initChannel(Channel channel) {
          channels.add(channel);
          channel.pipeline().addLast(new ByteCounter());
          onInitialized.accept(channel);
        }
      };
    }

    private ReplicaStatus createStatus(LogPosition position) {
      List<Seat> seats =
          layout.getMembers(topology.getOwnGroup()).stream()
              .map(member -> Seat.createAbsent(member, MemberKind.DATA))
              .toList();
      Report report =
          new Report(
              MemberKind.DATA,
              VolumeUse.OWN,
              getAddress(name),
              History.createInitial(HISTORY_ID),
              List.of(new GenerationId(new UUID(3, 4))),
              position.term(),
              position,
              null,
              null,
              name,
              List.of(),
              Set.of(),
              null,
              null,
              false,
              false,
              List.of(),
              List.of(),
              false,
              false,
              null,
              null,
              null,
              LogPosition.ZERO,
              GroupFormat.LATEST,
              false,
              0);
      MembershipEntry membership = new MembershipEntry(LogPosition.ZERO, new Membership(seats));
      return new ReplicaStatus(
          report,
          membership,
          position,
          position.index(),
          true,
          null,
          List.of(),
          null,
          null,
          List.of());
    }

    private final class ByteCounter extends ChannelInboundHandlerAdapter {
      @Override
      @SuppressWarnings("NonAtomicVolatileUpdate") // Only the event loop writes it.
      public void channelRead(ChannelHandlerContext context, Object frame) {
        receivedByteCount += ((ByteBuf) frame).readableBytes();
        context.fireChannelRead(frame);
      }
    }
  }
}
