package io.rejoindb.server.network;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.channel.Channel;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.MemberDirectory;
import io.rejoindb.config.PasswordHashes;
import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.ProcessId;
import io.rejoindb.consensus.model.Reachability;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.transport.TestAddresses;
import io.rejoindb.transport.TestProcess;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(60)
class ConsensusNetworkTest {
  private static final ClusterLayout LAYOUT = new ClusterLayout("t", 2, 3, 1);
  private static final GenerationId GENERATION = new GenerationId(UUID.randomUUID());

  private static final String LOOPBACK = "127.0.0.1";

  private record Connected(Peer peer) {}

  private record Disconnected(Peer peer) {}

  private record Refused(Address address) {}

  private record AddressLost() {}

  private record Received(Peer sender, Envelope envelope) {}

  private final List<Host> hosts = new ArrayList<>();

  @AfterEach
  void stopHosts() {
    hosts.forEach(host -> host.process.close());
  }

  @Test
  void connectsWhenOnlyOneSideKnowsTheOtherAndKeepsMessageOrder() throws Exception {
    TestCore first = new Host("t-0-0").attachCore(0);
    TestCore second = new Host("t-0-1").attachCore(0);
    first.host.configureAddress(second.host);

    assertThat(second.takeEvent()).isEqualTo(new Connected(first.peer));
    for (int number = 0; number < 100; number++) {
      second.send(first.peer, createProbe(number));
    }

    assertThat(first.takeEvent()).isEqualTo(new Connected(second.peer));
    for (int number = 0; number < 100; number++) {
      assertThat(first.takeEvent()).isEqualTo(new Received(second.peer, createProbe(number)));
    }
  }

  @Test
  void connectsADonorToRenamedMembersThatTheAddressBookOrAPeerKnows() throws Exception {
    TestCore listed = new Host("t-0-3").attachCore(0);
    TestCore unlisted = new Host("t-0-4").attachCore(0);
    unlisted.host.configureAddress(listed.host);
    listed.awaitEvent(new Connected(unlisted.peer));

    TestCore donor = new Host("t-1-2").attachCore(0);
    donor.host.configureAddress(listed.host);

    assertThat(donor.takeEvent()).isEqualTo(new Connected(listed.peer));
    assertThat(donor.takeEvent()).isEqualTo(new Connected(unlisted.peer));
  }

  @Test
  void reportsNoDisconnectionWhenBothSidesDial() throws Exception {
    Host firstHost = new Host("t-0-0");
    Host secondHost = new Host("t-0-1");
    // Neither side can tell from these aliases that it is already connected.
    firstHost.configureAddress("t-0-1", new Address("localhost", secondHost.getAddress().port()));
    secondHost.configureAddress("t-0-0", new Address("localhost", firstHost.getAddress().port()));
    TestCore first = firstHost.attachCore(0);
    TestCore second = secondHost.attachCore(0);
    assertThat(first.takeEvent()).isEqualTo(new Connected(second.peer));
    assertThat(second.takeEvent()).isEqualTo(new Connected(first.peer));

    Thread.sleep(Link.DUPLICATE_CLOSE_DELAY_MILLIS * 3 / 2);
    first.send(second.peer, createProbe(1));
    second.send(first.peer, createProbe(2));

    assertThat(second.takeEvent()).isEqualTo(new Received(first.peer, createProbe(1)));
    assertThat(first.takeEvent()).isEqualTo(new Received(second.peer, createProbe(2)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsAHostNameThatNoLongerLeadsToTheProcess(boolean isRecycled) throws Exception {
    Address address = new Address("localhost", TestAddresses.assignAddress().port());
    TestProcess process = new TestProcess(TestProcess.Options.createDefault("t-0-0"), address);
    Semaphore connections = new Semaphore(0);
    process.onConnectionAccepted(connections::release);
    TestCore core = new Host(process).attachCore(0);
    connections.acquire();

    process.closeListener();
    if (isRecycled) {
      new Host(new TestProcess(TestProcess.Options.createDefault("t-0-1"), address)).attachCore(0);
    }

    core.awaitEvent(new AddressLost());
  }

  /** The record is removed after the peer's lookup, and before the process's first check. */
  @Test
  void reportsARemovedRecordAlthoughTheProcessNeverReachedItself() throws Exception {
    TestCore core = connectCoreWithoutOwnRecord();

    await().atMost(30, SECONDS).until(() -> core.reachability == Reachability.UNREACHABLE);
  }

  /** A leader that cannot resolve its own name either would hand over to a reachable member. */
  @Test
  void isNeverReachableIfOnlyItsPeersResolveItsName() throws Exception {
    TestCore core = connectCoreWithoutOwnRecord();

    await().atMost(30, SECONDS).until(() -> core.reachability == Reachability.UNREACHABLE);

    assertThat(core.wasReachable).isFalse();
  }

  private TestCore connectCoreWithoutOwnRecord() throws Exception {
    TestCore core = startNamedHost("t-0-0", Map.of("t-0-1.test", LOOPBACK)).attachCore(0);
    TestCore peer =
        startNamedHost("t-0-1", Map.of("t-0-0.test", LOOPBACK, "t-0-1.test", LOOPBACK))
            .attachCore(0);
    connectCores(peer, core);
    return core;
  }

  /** As without hairpin routing, the name leads only the peer to the process. */
  @Test
  void asksItsPeersAboutAnAddressThatItCannotReachItself() throws Exception {
    Host host = startNamedHost("t-0-0", Map.of("t-0-0.test", "127.0.0.2"));
    Semaphore connections = new Semaphore(0);
    TestCore core = host.attachCore(0);
    TestCore peer =
        startNamedHost("t-0-1", Map.of("t-0-0.test", LOOPBACK, "t-0-1.test", LOOPBACK))
            .attachCore(0);
    connectCores(peer, core);
    waitUntilReachable(core);
    host.process.onConnectionAccepted(connections::release);
    assertThat(connections.tryAcquire(3, 30, SECONDS)).as("repeated checks").isTrue();
    assertThat(core.reachability).isEqualTo(Reachability.REACHABLE);

    host.process.closeListener();

    core.awaitEvent(new AddressLost());
  }

  @Test
  void reportsADeadProcessAndConnectsToItsReplacement() throws Exception {
    TestCore observer = new Host("t-0-0").attachCore(0);
    TestCore crashing = new Host("t-0-1").attachCore(0);
    crashing.host.configureAddress(observer.host);
    observer.awaitEvent(new Connected(crashing.peer));

    crashing.host.process.close();
    observer.awaitEvent(new Disconnected(crashing.peer));
    observer.awaitEvent(new Refused(crashing.host.getAddress()));

    TestCore replacement =
        new Host(
                new TestProcess(
                    TestProcess.Options.createDefault("t-0-1"), crashing.host.getAddress()))
            .attachCore(0);
    observer.awaitEvent(new Connected(replacement.peer));
  }

  @Test
  void reportsAnAddressOfAnotherGroupAsRefused() throws Exception {
    TestCore core = new Host("t-0-0").attachCore(0);
    TestCore otherGroupMember = new Host("t-1-1").attachCore(1);

    core.host.configureAddress("t-0-1", otherGroupMember.host.getAddress());

    assertThat(core.takeEvent()).isEqualTo(new Refused(otherGroupMember.host.getAddress()));
    assertThat(otherGroupMember.events).isEmpty();
  }

  @Test
  void learnsAddressesFromPeers() throws Exception {
    TestCore hub = new Host("t-0-0").attachCore(0);
    TestCore second = new Host("t-0-1").attachCore(0);
    TestCore third = new Host("t-0-2").attachCore(0);

    hub.host.configureAddress(second.host);
    hub.host.configureAddress(third.host);

    second.awaitEvent(new Connected(third.peer));
  }

  @Test
  void connectsToItsOwnPredecessorAtTheAddressInTheMembership() throws Exception {
    TestCore zombie = new Host("t-0-0").attachCore(0);
    TestCore replacement = new Host("t-0-0").attachCore(0);
    Seat seat =
        Seat.createAbsent(zombie.peer.name(), MemberKind.DATA)
            .admit(Role.VOTER, GENERATION, zombie.host.getAddress());

    replacement.host.runTask(
        () -> replacement.endpoint.setMembership(new Membership(List.of(seat))));

    assertThat(zombie.takeEvent()).isEqualTo(new Connected(replacement.peer));
  }

  @Test
  void separatesTheGroupsOfAWitnessAndRestartsOneCore() throws Exception {
    Host witness = new Host("t-witness-0");
    TestCore witnessOfFirst = witness.attachCore(0);
    TestCore witnessOfSecond = witness.attachCore(1);
    TestCore replica = new Host("t-1-0").attachCore(1);
    replica.host.configureAddress(witness);
    assertThat(replica.takeEvent()).isEqualTo(new Connected(witnessOfSecond.peer));

    witness.runTask(() -> witness.network.detachCore(witnessOfSecond.endpoint));
    TestCore restarted = witness.attachCore(1);

    assertThat(replica.takeEvent()).isEqualTo(new Disconnected(witnessOfSecond.peer));
    assertThat(replica.takeEvent()).isEqualTo(new Connected(restarted.peer));
    replica.send(witnessOfSecond.peer, createProbe(1));
    replica.send(restarted.peer, createProbe(2));
    assertThat(restarted.takeEvent()).isEqualTo(new Connected(replica.peer));
    assertThat(restarted.takeEvent()).isEqualTo(new Received(replica.peer, createProbe(2)));
    assertThat(witnessOfFirst.events).isEmpty();
  }

  @Test
  void reportsTheBytesOfALargeMessageBeforeItIsComplete() throws Exception {
    TestCore sender = new Host("t-0-0").attachCore(0);
    TestCore receiver = new Host("t-0-1").attachCore(0);
    connectCores(sender, receiver);
    DataEntry entry =
        new DataEntry(new LogPosition(new Term(1), new LogIndex(1)), new byte[16 << 20]);

    sender.send(
        receiver.peer,
        createEnvelope(
            new Message.Append(LogPosition.ZERO, List.of(entry), LogIndex.ZERO, 0, null)));

    await().atMost(30, SECONDS).until(() -> sender.peer.equals(receiver.partialMessageSender));
  }

  @Test
  void dropsMessagesBeyondTheQueueLimit() throws Exception {
    TestCore sender = new Host("t-0-0").attachCore(0);
    TestCore receiver = new Host("t-0-1").attachCore(0);
    sender.host.configureAddress(receiver.host);
    sender.awaitEvent(new Connected(receiver.peer));
    receiver.awaitEvent(new Connected(sender.peer));
    int payloadLength = 1 << 20;
    int capacity = Link.QUEUE_LIMITS.high() / payloadLength;
    DataEntry entry =
        new DataEntry(new LogPosition(new Term(1), new LogIndex(1)), new byte[payloadLength]);
    Envelope append =
        createEnvelope(
            new Message.Append(LogPosition.ZERO, List.of(entry), LogIndex.ZERO, 0, null));

    sender.host.runTask(() -> {
      for (int count = 0; count < 2 * capacity; count++) {
        sender.endpoint.send(receiver.peer, append);
      }
      sender.endpoint.flush();
    });
    for (int count = 0; count < capacity; count++) {
      assertThat(receiver.takeEvent()).isEqualTo(new Received(sender.peer, append));
    }
    sender.send(receiver.peer, createProbe(1));

    assertThat(receiver.takeEvent()).isEqualTo(new Received(sender.peer, createProbe(1)));
  }

  @ParameterizedTest(name = "requests lost: {0}, replies lost: {1}")
  @CsvSource({"true, true", "true, false", "false, true"})
  void replacesAConnectionThatDeliversNothing(boolean losesRequests, boolean losesReplies)
      throws Exception {
    ChannelFaults senderFaults = new ChannelFaults();
    ChannelFaults witnessFaults = new ChannelFaults();
    TestCore sender = new Host("t-0-0", senderFaults).attachCore(0);
    TestCore witness = new Host("t-witness-0", witnessFaults).attachCore(0);
    connectAndCheckCores(witness, sender);
    List<Channel> stalledChannels = new ArrayList<>();
    stalledChannels.addAll(losesRequests ? witnessFaults.discardInput() : List.of());
    stalledChannels.addAll(losesReplies ? senderFaults.discardInput() : List.of());

    sendUntil(sender, witness.peer, () -> stalledChannels.stream().noneMatch(Channel::isOpen));

    // Both cores learn that frames may have been lost.
    sender.awaitEvent(new Connected(witness.peer));
    witness.awaitEvent(new Connected(sender.peer));
    sender.send(witness.peer, createProbe(1));
    witness.send(sender.peer, createProbe(2));
    witness.awaitEvent(new Received(sender.peer, createProbe(1)));
    sender.awaitEvent(new Received(witness.peer, createProbe(2)));
  }

  @Test
  void reportsNothingAboutAPausedPeer() throws Exception {
    ChannelFaults observerChannels = new ChannelFaults();
    TestCore observer = new Host("t-0-0", observerChannels).attachCore(0);
    TestCore paused = new Host("t-0-1").attachCore(0);
    connectAndCheckCores(observer, paused);
    int channelCount = observerChannels.getChannelCount();
    Semaphore resumption = new Semaphore(0);

    paused.host.process.getEventLoop().execute(resumption::acquireUninterruptibly);
    try {
      sendUntil(observer, paused.peer, () -> observerChannels.getChannelCount() > channelCount);
      observer.send(paused.peer, createProbe(1));
      assertThat(observer.events.poll(2, SECONDS)).isNull();
    } finally {
      resumption.release();
    }

    paused.awaitEvent(new Received(observer.peer, createProbe(1)));
    assertThat(observer.events).doesNotContain(new Disconnected(paused.peer));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsADeadProcessWhoseConnectionStaysOpen(boolean hasSuccessor) throws Exception {
    ChannelFaults faults = new ChannelFaults();
    TestCore observer = new Host("t-0-0", faults).attachCore(0);
    TestCore crashing = new Host("t-0-1").attachCore(0);
    connectAndCheckCores(observer, crashing);
    // A socket that closes with unread bytes resets its connection, which the observer would see.
    observer.send(crashing.peer, createProbe(1));
    crashing.awaitEvent(new Received(observer.peer, createProbe(1)));
    faults.isolateChannels();

    crashing.host.process.close();
    if (hasSuccessor) {
      Host successor =
          new Host(
              new TestProcess(
                  TestProcess.Options.createDefault("t-0-1"), crashing.host.getAddress()));
      TestCore successorCore = successor.attachCore(0);
      successor.configureAddress(observer.host);
      // The observer's awaitEvent could skip the disconnection.
      successorCore.awaitEvent(new Connected(observer.peer));
      await()
          .atMost(30, SECONDS)
          .until(() -> observer.events.contains(new Connected(successorCore.peer)));
    }

    sendUntil(
        observer, crashing.peer, () -> observer.events.contains(new Disconnected(crashing.peer)));
  }

  @Test
  void keepsTheConsensusConnectionWhileAddressChecksStall() throws Exception {
    ChannelFaults checkerFaults = new ChannelFaults();
    checkerFaults.setBlocksDials(true);
    TestCore core = new Host("t-0-0").attachCore(0);
    TestCore checker = new Host("t-0-1", checkerFaults).attachCore(0);
    connectCores(core, checker);

    assertThat(core.takeEvent()).isEqualTo(new AddressLost());
    checker.send(core.peer, createProbe(1));
    assertThat(core.takeEvent()).isEqualTo(new Received(checker.peer, createProbe(1)));

    checkerFaults.setBlocksDials(false);
    waitUntilReachable(core);
  }

  @Test
  void reportsNothingAboutAPeerThatIsPausedBeforeItsAddressCheck() throws Exception {
    ChannelFaults pausedFaults = new ChannelFaults();
    pausedFaults.setBlocksDials(true);
    TestCore observer = new Host("t-0-0").attachCore(0);
    TestCore paused = new Host("t-0-1", pausedFaults).attachCore(0);
    connectCores(observer, paused);
    Semaphore resumption = new Semaphore(0);

    paused.host.process.getEventLoop().execute(resumption::acquireUninterruptibly);
    try {
      assertThat(observer.events.poll(4 * OwnAddressMonitor.CHECK_INTERVAL_MILLIS, MILLISECONDS))
          .isNull();
    } finally {
      pausedFaults.setBlocksDials(false);
      resumption.release();
    }

    waitUntilReachable(observer);
  }

  @Test
  void reportsALeaderWhoseClientPortAloneIsClosedUntilItOpens() throws Exception {
    TestCore leader = new Host("t-0-0").attachCore(0);
    TestCore follower = new Host("t-0-1").attachCore(0);
    connectAndCheckCores(leader, follower);

    try (ServerSocket _ = openClientPort(follower)) {
      leader.isLeader = true;
      assertThat(leader.takeEvent()).isEqualTo(new AddressLost());

      leader.isLeader = false;
      try (ServerSocket _ = openClientPort(leader)) {
        waitUntilReachable(leader);
      }
    }
  }

  @Test
  void reportsNothingIfMembersAreBarredFromAllClientPorts() throws Exception {
    assertThat(pollEventWithoutClientPorts()).isNull();
  }

  @Test
  @ExpectedToFail(
      value = "No member can probe a client port",
      withExceptions = AssertionError.class)
  void reportsALeaderWithAClosedClientPortIfMembersAreBarredFromAllClientPorts() throws Exception {
    assertThat(pollEventWithoutClientPorts()).isEqualTo(new AddressLost());
  }

  private @Nullable Object pollEventWithoutClientPorts() throws Exception {
    TestCore leader = new Host("t-0-0").attachCore(0);
    connectAndCheckCores(leader, new Host("t-0-1").attachCore(0));
    leader.isLeader = true;
    return leader.events.poll(5 * OwnAddressMonitor.CHECK_INTERVAL_MILLIS, MILLISECONDS);
  }

  private static ServerSocket openClientPort(TestCore core) throws IOException {
    return new ServerSocket(core.host.getAddress().port(), 100, InetAddress.ofLiteral(LOOPBACK));
  }

  private static void waitUntilReachable(TestCore core) {
    await().atMost(30, SECONDS).until(() -> core.reachability == Reachability.REACHABLE);
  }

  /** Afterwards the consensus connection is the only one that a test counts or faults. */
  private static void connectAndCheckCores(TestCore dialer, TestCore acceptor)
      throws InterruptedException {
    connectCores(dialer, acceptor);
    waitUntilReachable(dialer);
    waitUntilReachable(acceptor);
  }

  private static void connectCores(TestCore dialer, TestCore acceptor) throws InterruptedException {
    dialer.host.configureAddress(acceptor.host);
    dialer.awaitEvent(new Connected(acceptor.peer));
    acceptor.awaitEvent(new Connected(dialer.peer));
  }

  /**
   * Starts a host that advertises {@code NAME.test}, and resolves only the keys of {@code records}.
   */
  private Host startNamedHost(String name, Map<String, String> records) {
    return new Host(
        new TestProcess(
            TestProcess.Options.createDefault(name),
            new Address(name + ".test", TestAddresses.assignAddress().port()),
            TestProcess.DIMENSIONS,
            LOOPBACK,
            (host, _) -> {
              if (!records.containsKey(host)) {
                throw new UnknownHostException(host);
              }
              return List.of(InetAddress.ofLiteral(records.get(host)));
            }));
  }

  private static void sendUntil(TestCore sender, Peer recipient, BooleanSupplier condition) {
    await()
        .atMost(30, SECONDS)
        .until(() -> {
          sender.send(recipient, createProbe(0));
          return condition.getAsBoolean();
        });
  }

  private static Envelope createProbe(int number) {
    return createEnvelope(new Message.Probe(number));
  }

  private static Envelope createEnvelope(Message message) {
    return new Envelope(null, GENERATION, new Term(1), message);
  }

  private final class Host {
    final TestProcess process;
    final Map<MemberName, Address> addresses = new ConcurrentHashMap<>();
    final ConsensusNetwork network;

    Host(String name) {
      this(TestProcess.start(TestProcess.Options.createDefault(name)));
    }

    Host(String name, ChannelFaults faults) {
      this(TestProcess.start(TestProcess.Options.createDefault(name).withSecurity(faults)));
    }

    Host(TestProcess process) {
      this.process = process;
      network =
          new ConsensusNetwork(
              process.getEventLoop(),
              process.getTransport(),
              () -> LAYOUT,
              new MemberDirectory() {
                @Override
                public Optional<Address> findAddress(MemberName name) {
                  return Optional.ofNullable(addresses.get(name));
                }

                @Override
                public List<MemberName> listReplacementNames(GroupId group) {
                  return addresses.keySet().stream()
                      .filter(name -> LAYOUT.findGroup(name).equals(Optional.of(group)))
                      .filter(name -> !LAYOUT.getMembers(group).contains(name))
                      .toList();
                }
              },
              () -> PasswordHashes.NONE,
              _ -> {});
      hosts.add(this);
    }

    Address getAddress() {
      return process.getInfo().address();
    }

    void configureAddress(Host other) {
      configureAddress(other.process.getInfo().name().value(), other.getAddress());
    }

    void configureAddress(String name, Address address) {
      addresses.put(new MemberName(name), address);
      runTask(network::refreshAddresses);
    }

    TestCore attachCore(int group) {
      TestCore core = new TestCore(this);
      runTask(() -> {
        core.endpoint = network.createEndpoint(new GroupId(group), core.peer, core);
        network.attachCore(core.endpoint);
      });
      return core;
    }

    void runTask(Runnable task) {
      CompletableFuture.runAsync(task, process.getEventLoop()).join();
    }
  }

  private static final class TestCore implements PeerListener {
    volatile @Nullable Peer partialMessageSender;
    final Host host;
    final Peer peer;
    final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
    CoreEndpoint endpoint;
    volatile boolean isLeader;
    volatile boolean wasReachable;
    volatile Reachability reachability = Reachability.UNCONFIRMED;

    TestCore(Host host) {
      this.host = host;
      this.peer = new Peer(host.process.getInfo().name(), new ProcessId(UUID.randomUUID()));
    }

    void send(Peer recipient, Envelope envelope) {
      host.runTask(() -> {
        endpoint.send(recipient, envelope);
        endpoint.flush();
      });
    }

    Object takeEvent() throws InterruptedException {
      Object event = events.poll(30, SECONDS);
      assertThat(event).as("next event of %s", peer).isNotNull();
      return event;
    }

    /** Skips events until {@code expected}, and fails if it does not come. */
    void awaitEvent(Object expected) throws InterruptedException {
      while (!takeEvent().equals(expected)) {}
    }

    @Override
    public void onPeerConnected(Peer other) {
      events.add(new Connected(other));
    }

    @Override
    public void onPeerDisconnected(Peer other) {
      events.add(new Disconnected(other));
    }

    @Override
    public void setReachability(Reachability reachability) {
      wasReachable |= reachability == Reachability.REACHABLE;
      this.reachability = reachability;
      if (reachability == Reachability.UNREACHABLE) {
        events.add(new AddressLost());
      }
    }

    @Override
    public boolean isLeader() {
      return isLeader;
    }

    @Override
    public void onConnectionRefused(Address address) {
      events.add(new Refused(address));
    }

    @Override
    public void onPartialMessage(Peer sender) {
      partialMessageSender = sender;
    }

    @Override
    public void onMessage(Peer sender, Envelope envelope) {
      events.add(new Received(sender, envelope));
    }
  }
}
