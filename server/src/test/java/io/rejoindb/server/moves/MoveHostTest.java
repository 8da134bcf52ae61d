package io.rejoindb.server.moves;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.GroupSettings;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LeaderHint;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.records.RecordOptions;
import io.rejoindb.records.RecordService;
import io.rejoindb.records.moves.MoveCodec;
import io.rejoindb.records.moves.MoveReply;
import io.rejoindb.records.moves.MoveRequest;
import io.rejoindb.topology.Topology;
import io.rejoindb.transport.Channels;
import io.rejoindb.transport.NettyTaskLoop;
import io.rejoindb.transport.PeerConnector;
import io.rejoindb.transport.Purpose;
import java.net.ConnectException;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A member of group 0 sends requests to group 1, and every connection that it opens fails. */
class MoveHostTest implements PeerConnector {
  private static final ClusterLayout LAYOUT = new ClusterLayout("orders", 2, 3, 0);
  private static final GroupId OWN_GROUP = new GroupId(0);
  private static final Address UNUSED_ADDRESS = new Address("127.0.0.1", 7000);

  private final EventLoop eventLoop = Channels.createEventLoop("move-host");
  private final Set<MemberName> dialedMembers = ConcurrentHashMap.newKeySet();
  private final Topology topology =
      new Topology(
          LAYOUT,
          LAYOUT.getMemberName(OWN_GROUP, 0),
          UNUSED_ADDRESS,
          _ -> Optional.of(UNUSED_ADDRESS));
  private Consumer<Channel> acceptor = _ -> {};

  @AfterEach
  void stopEventLoop() {
    eventLoop.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @Test
  void triesAnotherMemberIfTheLinkToTheFirstIsBroken() throws Exception {
    MoveHost host = createHost();

    for (int attempt = 0; attempt < 5; attempt++) {
      CompletableFuture<MoveReply> reply = new CompletableFuture<>();
      host.sendRequest(
          new GroupId(1), new MoveRequest.Discard(new UUID(1, 1), null), reply::complete);
      reply.get(1, TimeUnit.MINUTES);
    }

    assertThat(dialedMembers).hasSizeGreaterThan(1);
  }

  @Test
  void followerRelaysARequestToItsLeader() throws Exception {
    createHost();
    MemberName leader = LAYOUT.getMemberName(OWN_GROUP, 1);
    topology.setOwnLeader(new LeaderHint(leader, UNUSED_ADDRESS, new Term(1)));
    EmbeddedChannel channel = new EmbeddedChannel();
    acceptor.accept(channel);
    byte[] request =
        Encoder.encode(new MoveRequest.Discard(new UUID(1, 1), null), MoveCodec::writeRequest);

    channel.writeInbound(Unpooled.buffer().writeLong(1).writeBytes(request));

    await().untilAsserted(() -> assertThat(dialedMembers).containsExactly(leader));
  }

  private MoveHost createHost() {
    GroupSettings settings =
        new GroupSettings(LAYOUT.getDimensions(), LAYOUT.getInitialSlots(OWN_GROUP), 60_000);
    RecordService records =
        new RecordService(
            RecordOptions.createDefault(), settings, null, new NettyTaskLoop(eventLoop), _ -> {});
    return new MoveHost(eventLoop, Runnable::run, this, topology, records);
  }

  @Override
  public CompletableFuture<Channel> connect(Purpose purpose, MemberName name, Address address) {
    dialedMembers.add(name);
    CompletableFuture<Channel> channel = new CompletableFuture<>();
    eventLoop.execute(
        () -> channel.completeExceptionally(new ConnectException("the link is broken")));
    return channel;
  }

  @Override
  public void accept(Purpose purpose, Consumer<Channel> receiver) {
    acceptor = receiver;
  }
}
