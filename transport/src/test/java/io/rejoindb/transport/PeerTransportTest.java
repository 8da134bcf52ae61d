package io.rejoindb.transport;

import static java.lang.foreign.ValueLayout.JAVA_SHORT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import io.rejoindb.config.ClusterDimensions;
import io.rejoindb.config.Ports;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.transport.TestProcess.Options;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class PeerTransportTest {
  private final List<AutoCloseable> resources = new ArrayList<>();
  private final BlockingQueue<Channel> acceptedChannels = new LinkedBlockingQueue<>();
  private final BlockingQueue<byte[]> receivedFrames = new LinkedBlockingQueue<>();

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @Test
  void givesALaterConnectionALowerId() throws Exception {
    try (TestProcess dialer = TestProcess.start(TestProcess.Options.createDefault("dialer"));
        TestProcess target = TestProcess.start(TestProcess.Options.createDefault("target"))) {
      List<UUID> ids = new ArrayList<>();
      for (int index = 0; index < 20; index++) {
        Thread.sleep(index == 10 ? 1100 : 0);
        ids.add(
            PeerTransport.getConnectionId(connect(dialer, "target", target.getInfo().address())));
      }

      assertThat(Collections.max(ids.subList(10, 20)))
          .isLessThan(Collections.min(ids.subList(0, 10)));
    }
  }

  @Test
  void authenticatesBothEndsAndCarriesWholeFrames() throws Exception {
    TestProcess acceptor = startProcess(Options.createDefault("a"));
    TestProcess initiator = startProcess(Options.createDefault("b"));
    byte[] largeFrame = new byte[3 << 20];
    new Random(1).nextBytes(largeFrame);

    Channel channel = connect(initiator, "a", acceptor.getInfo().address());
    channel.write(Unpooled.wrappedBuffer(largeFrame));
    channel.writeAndFlush(Unpooled.copiedBuffer("next", UTF_8));

    assertThat(PeerConnector.getRemote(channel)).isEqualTo(acceptor.getInfo());
    Channel accepted = acceptedChannels.take();
    assertThat(PeerConnector.getRemote(accepted)).isEqualTo(initiator.getInfo());
    assertThat(PeerTransport.getConnectionId(accepted))
        .isEqualTo(PeerTransport.getConnectionId(channel));
    assertThat(receivedFrames.take()).isEqualTo(largeFrame);
    assertThat(receivedFrames.take()).asString(UTF_8).isEqualTo("next");
  }

  @Test
  void usesSmallSegmentsAfterTwoConsecutiveConnectionsHaveStalled() throws Exception {
    TestProcess affected = startProcess(Options.createDefault("a"));
    TestProcess other = startProcess(Options.createDefault("b"));
    List<String> events = new CopyOnWriteArrayList<>();
    affected.getTransport().setMtuFallbackListener(events::add);

    for (int index = 0; index < 2; index++) {
      var channel = (EpollSocketChannel) connect(affected, "b", other.getInfo().address());
      assertThat(channel.tcpInfo().sndMss()).isGreaterThan(MtuFallback.SEGMENT_BYTES);
      affected
          .getEventLoop()
          .submit(() -> affected.getTransport().onStalled(channel, System.nanoTime(), false))
          .get();
    }

    assertThat(events).singleElement().asString().contains("segments of 1024 bytes");
    for (Channel channel :
        List.of(
            connect(affected, "b", other.getInfo().address()),
            connect(other, "a", affected.getInfo().address()))) {
      assertThat(((EpollSocketChannel) channel).tcpInfo().sndMss())
          .isLessThanOrEqualTo(MtuFallback.SEGMENT_BYTES);
    }
  }

  @Test
  void replacesAConnectionThatStallsWhileItReceives() throws Exception {
    TestProcess affected = startProcess(Options.createDefault("a"));
    Address address = startProcess(Options.createDefault("b")).getInfo().address();
    var stalled = (EpollSocketChannel) connect(affected, "b", address);

    affected
        .getEventLoop()
        .submit(() -> affected.getTransport().onStalled(stalled, System.nanoTime(), true))
        .get();

    assertThat(stalled.isOpen()).isFalse();
    assertThat(((EpollSocketChannel) connect(affected, "b", address)).tcpInfo().sndMss())
        .isLessThanOrEqualTo(MtuFallback.SEGMENT_BYTES);
  }

  @Test
  void resolvesHostNames() throws Exception {
    TestProcess acceptor = startProcess(Options.createDefault("a"));
    Address named = new Address("localhost", acceptor.getInfo().address().port());

    Channel channel = connect(startProcess(Options.createDefault("b")), "a", named);

    assertThat(PeerConnector.getRemote(channel)).isEqualTo(acceptor.getInfo());
  }

  @Test
  void rejectsAnotherSecret() {
    assertRejected(createOptions(TestProcess.CLUSTER, "other"), "a", Rejection.INVALID_PROOF);
  }

  @Test
  void rejectsAnotherClusterWithTheSameNamesAndSecret() {
    Options options = createOptions(new ClusterId(UUID.randomUUID()), TestProcess.SECRET);
    assertRejected(options, "a", Rejection.OTHER_CLUSTER);
  }

  @Test
  void rejectsAnotherLayout() {
    TestProcess acceptor = startProcess(Options.createDefault("a"));
    try (TestProcess initiator =
        new TestProcess(
            Options.createDefault("b"),
            TestAddresses.assignAddress(),
            new ClusterDimensions(3, 5, 1))) {
      assertThatThrownBy(() -> connect(initiator, "a", acceptor.getInfo().address()))
          .hasMessageContaining(Rejection.OTHER_LAYOUT.getDescription());
    }
  }

  @Test
  void rejectsARecycledAddress() {
    assertRejected(Options.createDefault("b"), "previous-owner", Rejection.OTHER_MEMBER);
  }

  @Test
  void connectsDuplicatesButNotAProcessToItself() throws Exception {
    TestProcess first = startProcess(Options.createDefault("a"));
    TestProcess duplicate = startProcess(Options.createDefault("a"));

    assertThat(connect(duplicate, "a", first.getInfo().address()).isActive()).isTrue();
    assertThatThrownBy(() -> connect(first, "a", first.getInfo().address()))
        .hasMessageContaining(Rejection.SAME_PROCESS.getDescription());
  }

  @Test
  void reportsAClosedPort() {
    TestProcess stopped = startProcess(Options.createDefault("a"));
    TestProcess initiator = startProcess(Options.createDefault("b"));
    stopped.close();

    assertThatThrownBy(() -> connect(initiator, "a", stopped.getInfo().address()))
        .hasCauseInstanceOf(ConnectException.class)
        .cause()
        .matches(PeerTransport::isConnectionRefused);
  }

  @Test
  void takesNoLocalErrorForARefusal() throws Exception {
    TestProcess process = startProcess(Options.createDefault("a"));
    var target =
        new InetSocketAddress(
            InetAddress.getLoopbackAddress(), Ports.getPeerPort(process.getInfo().address()));
    Bootstrap bootstrap =
        Channels.createClientBootstrap(process.getEventLoop())
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {}
                });
    Channel first =
        bootstrap
            .connect(target, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .sync()
            .channel();

    // The same pair of ports again gives EADDRNOTAVAIL, as when the ephemeral ports run out.
    Throwable failure = bootstrap.connect(target, first.localAddress()).await().cause();

    assertThat(failure).isInstanceOf(ConnectException.class);
    assertThat(PeerTransport.isConnectionRefused(failure)).isFalse();
  }

  @Test
  void keepsTheConnectionToAPeerThatReadsNothing() throws Exception {
    TestProcess acceptor = startProcess(Options.createDefault("a"));
    Channel channel =
        connect(startProcess(Options.createDefault("b")), "a", acceptor.getInfo().address());
    acceptedChannels.take().config().setAutoRead(false);

    for (int index = 0; index < 32; index++) {
      channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[1 << 20]));
    }

    assertThat(channel.closeFuture().await(9, TimeUnit.SECONDS)).isFalse();
    assertThat(channel.isWritable()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closesTheConnectionToAHostThatAnswersNothing(boolean sendsData) throws Exception {
    TestProcess acceptor = startProcess(Options.createDefault("a"));
    Channel channel =
        connect(startProcess(Options.createDefault("b")), "a", acceptor.getInfo().address());
    disconnectSilently(acceptedChannels.take());

    if (sendsData) {
      channel.writeAndFlush(Unpooled.copiedBuffer("lost", UTF_8));
    }

    assertThat(channel.closeFuture().await(3, TimeUnit.SECONDS)).isFalse();
    assertThat(channel.closeFuture().await(6, TimeUnit.SECONDS)).isTrue();
  }

  /** Makes the socket drop every packet, by a filter of the one instruction "return 0". */
  private static void disconnectSilently(Channel channel) {
    int solSocket = 1;
    int soAttachFilter = 26;
    short bpfReturn = 6;
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, false);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment instruction =
          arena.allocateFrom(JAVA_SHORT, bpfReturn, (short) 0, (short) 0, (short) 0);
      ByteBuffer program = ByteBuffer.allocateDirect(16).order(ByteOrder.nativeOrder());
      program.putShort(0, (short) 1).putLong(8, instruction.address());
      channel
          .config()
          .setOption(
              new RawUnixChannelOption("SO_ATTACH_FILTER", solSocket, soAttachFilter, 16), program);
    }
  }

  @Test
  void rejectsAnUnknownProtocolVersion() throws IOException {
    Socket socket = openSocket(startProcess(Options.createDefault("a")));
    DataOutputStream output = new DataOutputStream(socket.getOutputStream());
    output.writeInt(6);
    output.writeBytes("RJDB");
    output.writeShort(Hello.HEADER_VERSION + 1);

    assertThat(socket.getInputStream().readAllBytes())
        .containsExactly(0, 0, 0, 1, Rejection.UNSUPPORTED_VERSION.ordinal());
  }

  @Test
  void closesASilentConnectionAfterTheHandshakeTimeout() throws IOException {
    Options options =
        new Options(
            "a",
            TestProcess.CLUSTER,
            TestProcess.SECRET,
            TransportSecurity.PLAINTEXT,
            Duration.ofMillis(50));

    assertThat(openSocket(startProcess(options)).getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void closesAnUnauthenticatedConnectionThatAnnouncesALargeFrame() throws IOException {
    Socket socket = openSocket(startProcess(Options.createDefault("a")));

    new DataOutputStream(socket.getOutputStream())
        .writeInt(FrameDecoder.MAX_HANDSHAKE_FRAME_LENGTH + 1);

    assertThat(socket.getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void acceptsAPeerWhileSilentConnectionsAreAtTheirLimit() throws Exception {
    TestProcess acceptor = startProcess(Options.createDefault("a"));
    Socket oldest = openSocket(acceptor);
    for (int count = 1; count < PeerTransport.MAX_UNAUTHENTICATED_CONNECTION_COUNT; count++) {
      openSocket(acceptor);
    }

    Channel channel =
        connect(startProcess(Options.createDefault("b")), "a", acceptor.getInfo().address());

    assertThat(channel.isActive()).isTrue();
    assertThat(oldest.getInputStream().read()).isEqualTo(-1);
  }

  private static Options createOptions(ClusterId cluster, String secret) {
    return new Options("b", cluster, secret, TransportSecurity.PLAINTEXT, Duration.ofMinutes(1));
  }

  private void assertRejected(Options initiator, String expectedName, Rejection expected) {
    Address address = startProcess(Options.createDefault("a")).getInfo().address();
    assertThatThrownBy(() -> connect(startProcess(initiator), expectedName, address))
        .cause()
        .isInstanceOfSatisfying(
            HandshakeException.class,
            rejected -> assertThat(rejected.getRejection()).isEqualTo(expected));
    assertThat(acceptedChannels).isEmpty();
  }

  private TestProcess startProcess(Options options) {
    TestProcess process = TestProcess.start(options);
    resources.add(process);
    process.getTransport().accept(Purpose.GOSSIP, this::collectFrames);
    return process;
  }

  private void collectFrames(Channel channel) {
    acceptedChannels.add(channel);
    channel
        .pipeline()
        .addLast(
            new SimpleChannelInboundHandler<ByteBuf>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
                receivedFrames.add(ByteBufUtil.getBytes(frame));
              }
            });
  }

  private Socket openSocket(TestProcess process) throws IOException {
    Address address = process.getInfo().address();
    Socket socket = new Socket(address.host(), Ports.getPeerPort(address));
    socket.setSoTimeout(30_000);
    resources.add(socket);
    return socket;
  }

  static Channel connect(TestProcess initiator, String name, Address address) throws Exception {
    return initiator
        .getTransport()
        .connect(Purpose.GOSSIP, new MemberName(name), address)
        .get(30, SECONDS);
  }
}
