package io.rejoindb.server.network;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.LengthFieldPrepender;
import io.rejoindb.admin.protocol.ProcessFault;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.MemberDirectory;
import io.rejoindb.config.PasswordHashes;
import io.rejoindb.consensus.codec.PeerProtocol;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Reachability;
import io.rejoindb.transport.HandshakeException;
import io.rejoindb.transport.PeerConnector;
import io.rejoindb.transport.PeerTransport;
import io.rejoindb.transport.ProcessInfo;
import io.rejoindb.transport.Purpose;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The consensus connections of a process: one {@link Link} per other process, shared by all cores
 * on both sides. A witness thus has one connection per data replica, and a core can restart under a
 * new process id without a reconnection.
 */
public final class ConsensusNetwork {
  /** A link that closes sooner does not reset the back-off. */
  private static final long MIN_STABLE_LINK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** After this many failures, about 4 s, the cause is logged and a learned address is dropped. */
  private static final int PERSISTENT_FAILURE_COUNT = 12;

  private final EventLoop eventLoop;
  private final PeerTransport transport;
  private final MemberDirectory configuredAddresses;
  private final AddressSources addressSources;
  private final Dialer dialer;
  private final OwnAddressMonitor ownAddressMonitor;
  private final AddressConfirmation addressConfirmation;
  private final ClientPortMonitor clientPortMonitor;
  private final PasswordComparison passwordComparison;
  private final HandshakeFailures handshakeFailures = new HandshakeFailures();
  private final ClusterLayout layout;
  private final Consumer<String> problemLog;
  private final ReusingAllocator allocator = new ReusingAllocator();
  private final Map<UUID, Link> links = new HashMap<>();
  private final Map<Integer, CoreEndpoint> endpoints = new HashMap<>();
  private Frame.CoreList coreList = new Frame.CoreList(0, List.of());
  private volatile Predicate<ProcessInfo> previousLeaderFilter = _ -> true;
  private volatile Optional<String> clientObstacle = Optional.empty();
  private Reachability reachability = Reachability.UNCONFIRMED;
  private int nextCoreNumber;
  private boolean refreshPending;

  /**
   * Creates a network without cores, and starts to accept connections.
   *
   * @param problemLog receives the failures that an operator may have to fix
   */
  public ConsensusNetwork(
      EventLoop eventLoop,
      PeerTransport transport,
      Supplier<ClusterLayout> layoutSupplier,
      MemberDirectory configuredAddresses,
      Supplier<PasswordHashes> passwordHashes,
      Consumer<String> problemLog) {
    this.eventLoop = eventLoop;
    this.transport = transport;
    this.configuredAddresses = configuredAddresses;
    this.addressSources = new AddressSources(layoutSupplier, configuredAddresses);
    this.dialer = new Dialer(eventLoop, transport, new DialListener());
    this.ownAddressMonitor =
        new OwnAddressMonitor(
            transport, channel -> addChannel(channel, null), this::publishReachability);
    this.addressConfirmation =
        new AddressConfirmation(transport, this::onConfirmationChanged, problemLog);
    this.clientPortMonitor = new ClientPortMonitor(transport);
    this.passwordComparison = new PasswordComparison(passwordHashes);
    this.layout = layoutSupplier.get();
    this.problemLog = problemLog;
    transport.accept(Purpose.CONSENSUS, channel -> addChannel(channel, null));
    eventLoop.terminationFuture().addListener(_ -> allocator.releaseBuffers());
    long intervalMillis = DeliveryMonitor.CHECK_INTERVAL_MILLIS;
    eventLoop.scheduleWithFixedDelay(
        this::checkLinks, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
    long ownAddressMillis = OwnAddressMonitor.CHECK_INTERVAL_MILLIS;
    eventLoop.scheduleWithFixedDelay(
        () -> {
          if (ownAddressMonitor.isInconclusive()) {
            addressConfirmation.requestRenewal();
          }
          addressConfirmation.repeatRequests(links.values());
          checkClientPort();
          checkOwnAddress();
        },
        ownAddressMillis,
        ownAddressMillis,
        TimeUnit.MILLISECONDS);
  }

  /** Drops the entries of a leader on peer protocol 3 unless {@code filter} accepts its process. */
  public void setPreviousLeaderFilter(Predicate<ProcessInfo> filter) {
    previousLeaderFilter = filter;
  }

  /** Returns the faults of this process's connections. Any thread may call it. */
  public List<ProcessFault> listFaults() {
    return Stream.concat(
            handshakeFailures.findDescription().stream()
                .map(detail -> new ProcessFault(ProcessFault.Kind.FAILED_HANDSHAKE, detail)),
            clientObstacle.stream()
                .map(detail -> new ProcessFault(ProcessFault.Kind.UNUSABLE_BY_CLIENTS, detail)))
        .toList();
  }

  /** Returns the network of a new core, which has no events until {@link #attachCore}. */
  public CoreEndpoint createEndpoint(GroupId group, Peer self, PeerListener listener) {
    return new CoreEndpoint(
        new HostedCore(nextCoreNumber++, group, self),
        listener,
        configuredAddresses,
        this::refreshAddresses);
  }

  /** Connects a core to its peers. */
  public void attachCore(CoreEndpoint endpoint) {
    endpoints.put(endpoint.getCore().number(), endpoint);
    endpoint.getListener().setReachability(reachability);
    publishCores();
    links.values().forEach(link -> endpoint.updateRoutes(link, false));
  }

  /** Sends what the core has queued, then disconnects it. It gets no further events. */
  public void detachCore(CoreEndpoint endpoint) {
    endpoint.flush();
    endpoint.clearRoutes();
    endpoints.remove(endpoint.getCore().number());
    publishCores();
  }

  /** Collects the addresses anew at the end of this pass, and dials the unconnected ones. */
  public void refreshAddresses() {
    if (!refreshPending) {
      refreshPending = true;
      eventLoop.execute(() -> {
        refreshPending = false;
        Set<MemberAddress> targets = addressSources.collectAddresses(endpoints.values());
        links.values().stream()
            .filter(Link::isStalled)
            .forEach(link -> targets.addAll(link.getTargets()));
        dialer.setTargets(targets);
      });
    }
  }

  /** Dials those of {@code addresses} that belong to the groups of this process. */
  public void learnAddresses(List<MemberAddress> addresses) {
    addresses.forEach(addressSources::learnAddress);
    refreshAddresses();
  }

  /** Returns the groups of each other responsive process of this name, by its instance id. */
  public Map<UUID, Set<GroupId>> listDuplicateGroups() {
    return links.values().stream()
        .filter(
            link -> link.getRemote().name().equals(transport.getSelf().name()) && !link.isStalled())
        .collect(
            Collectors.toMap(
                link -> link.getRemote().instanceId(),
                link ->
                    link.getCores().stream().map(HostedCore::group).collect(Collectors.toSet())));
  }

  /**
   * Opens another connection to the process that hosts the connected core {@code peer}.
   *
   * @param allowRestarted whether another core with the same member name may replace {@code peer}
   */
  public CompletableFuture<Channel> connectToHost(
      Purpose purpose, Peer peer, boolean allowRestarted) {
    for (CoreEndpoint endpoint : endpoints.values()) {
      Link link = allowRestarted ? endpoint.findMemberLink(peer.name()) : endpoint.findLink(peer);
      if (link != null) {
        ProcessInfo host = link.getRemote();
        Address address = link.getAddresses().getFirst();
        // Its DNS name may have been removed, or given to its replacement.
        Address observed = link.findObservedAddress(address.port());
        return connectToProcess(purpose, host, address)
            .exceptionallyCompose(failure ->
                observed == null || observed.equals(address)
                    ? CompletableFuture.failedFuture(failure)
                    : connectToProcess(purpose, host, observed));
      }
    }
    return CompletableFuture.failedFuture(new IOException(peer + " is not connected"));
  }

  private CompletableFuture<Channel> connectToProcess(
      Purpose purpose, ProcessInfo host, Address address) {
    return transport
        .connect(purpose, host.name(), address)
        .thenCompose(channel -> requireProcess(channel, host));
  }

  private static CompletableFuture<Channel> requireProcess(Channel channel, ProcessInfo expected) {
    if (PeerConnector.getRemote(channel).instanceId().equals(expected.instanceId())) {
      return CompletableFuture.completedFuture(channel);
    }
    channel.close();
    return CompletableFuture.failedFuture(new IOException("another process runs as " + expected));
  }

  /** Dials the peers of stalled links. Only one that is running can complete the handshake. */
  private void checkLinks() {
    for (Link link : links.values()) {
      if (link.checkDelivery()) {
        link.getTargets().forEach(dialer::resetBackoff);
        refreshAddresses();
      }
      if (link.isStalled() && hasDeliveringLink(link.getAdvertisedTarget())) {
        link.closeStalledConnections(); // A successor has its name and address.
      }
    }
  }

  private void checkClientPort() {
    if (isDataMember(transport.getSelf())) {
      List<Link> dataLinks =
          links.values().stream().filter(link -> isDataMember(link.getRemote())).toList();
      passwordComparison.runRound(dataLinks);
      clientPortMonitor.runRound(
          dataLinks,
          endpoints.values().stream().anyMatch(endpoint -> endpoint.getListener().isLeader()));
    }
  }

  private boolean isDataMember(ProcessInfo process) {
    return layout.parseGroup(process.name()).isPresent();
  }

  private void checkOwnAddress() {
    publishReachability();
    if (!isOwnAddressShared() && !endpoints.isEmpty()) {
      ownAddressMonitor.checkOwnAddress(
          links.values().stream().map(link -> link.getRemote().address()).toList());
    }
  }

  private boolean isOwnAddressShared() {
    ProcessInfo self = transport.getSelf();
    return hasDeliveringLink(new MemberAddress(self.name(), self.address()));
  }

  private void onConfirmationChanged() {
    ownAddressMonitor.verifyRecord();
    publishReachability();
  }

  /** Returns why clients could not use this process as a leader, although its peers can. */
  private Optional<String> findClientObstacle() {
    if (clientPortMonitor.isBlocked()) {
      return Optional.of(
          "no peer can connect to the client port at "
              + transport.getSelf().address()
              + "; check the firewall");
    }
    if (passwordComparison.isOutdated()) {
      return Optional.of(
          "its password-hashes lacks a password that most members of its group have");
    }
    return transport
        .getSecurity()
        .findHostMismatch()
        .filter(_ -> isDataMember(transport.getSelf()));
  }

  private void publishReachability() {
    Optional<String> obstacle = findClientObstacle();
    if (obstacle.isPresent() && !obstacle.equals(clientObstacle)) {
      problemLog.accept("this process avoids the leadership: " + obstacle.get());
    }
    clientObstacle = obstacle;
    Reachability current =
        isOwnAddressShared() || ownAddressMonitor.isLost() || obstacle.isPresent()
            ? Reachability.UNREACHABLE
            : addressConfirmation.getReachability();
    if (current == Reachability.REACHABLE && ownAddressMonitor.isRecordUnverified()) {
      current = Reachability.UNCONFIRMED;
    }
    if (current != reachability) {
      reachability = current;
      List.copyOf(endpoints.values())
          .forEach(endpoint -> endpoint.getListener().setReachability(reachability));
    }
  }

  /**
   * Ends stalled links whose process is no longer at {@code target}. A proxy may never close them.
   */
  private void closeStalledLinks(MemberAddress target) {
    for (Link link : links.values()) {
      if (link.getAdvertisedTarget().equals(target)) {
        link.closeStalledConnections();
      }
    }
  }

  private boolean hasDeliveringLink(MemberAddress target) {
    for (Link link : links.values()) {
      if (link.getRemote().name().equals(target.name())
          && link.getAddresses().contains(target.address())
          && !link.isStalled()) {
        return true;
      }
    }
    return false;
  }

  private void publishCores() {
    List<HostedCore> cores = endpoints.values().stream().map(CoreEndpoint::getCore).toList();
    coreList = new Frame.CoreList(coreList.version() + 1, cores);
    links.values().forEach(link -> link.sendCoreList(coreList));
    refreshAddresses();
  }

  private void addChannel(Channel channel, @Nullable Address dialedAddress) {
    ProcessInfo remote = PeerConnector.getRemote(channel);
    Link link =
        links.computeIfAbsent(
            remote.instanceId(), _ -> new Link(remote, PeerConnector.getProtocol(channel)));
    if (link.isStalled()) {
      problemLog.accept("replacing the connection to " + remote + ", which delivers nothing");
    }
    DeliveryMonitor monitor = new DeliveryMonitor();
    channel.config().setAllocator(allocator);
    // FrameCodec writes the length prefix into the frame's own buffer.
    channel.pipeline().remove(LengthFieldPrepender.class);
    channel.pipeline().addLast(new FrameHandler(link, monitor));
    link.addChannel(channel, monitor, dialedAddress);
    link.sendCoreList(coreList);
    addressConfirmation.requestCheck(link);
    // A channel can close within a core's call to send; the core must not be called back there.
    channel
        .closeFuture()
        .addListener(_ -> eventLoop.execute(() -> removeChannel(link, channel, monitor)));
  }

  private void removeChannel(Link link, Channel channel, DeliveryMonitor monitor) {
    if (link.removeChannel(channel, monitor)) {
      List.copyOf(endpoints.values()).forEach(endpoint -> endpoint.updateRoutes(link, true));
    }
    if (link.isConnected()) {
      return;
    }
    // Dialing at once tells a dead process, whose address refuses, from a broken connection.
    links.remove(link.getRemote().instanceId());
    publishReachability();
    for (MemberAddress target : link.getTargets()) {
      addressSources.learnAddress(target);
      if (link.getAgeNanos() >= MIN_STABLE_LINK_NANOS) {
        dialer.resetBackoff(target);
      }
    }
    refreshAddresses();
  }

  private void handleFrame(Link link, Channel channel, Frame frame) {
    switch (frame) {
      case Frame.CoreMessage message -> {
        CoreEndpoint recipient = endpoints.get(message.recipientNumber());
        HostedCore sender = link.findCore(message.senderNumber());
        if (recipient != null
            && sender != null
            && sender.group().equals(recipient.getCore().group())
            && (link.getProtocol() != PeerProtocol.V3
                || !(message.envelope().message() instanceof Message.Append)
                || previousLeaderFilter.test(link.getRemote()))) {
          recipient.getListener().onMessage(sender.peer(), message.envelope());
        }
      }
      case Frame.CoreList list -> updateCores(link, list);
      case Frame.Ping _ -> link.sendFrame(channel, new Frame.Pong());
      case Frame.Pong _ -> {}
      case Frame.AddressCheckRequest _ -> addressConfirmation.checkPeerAddress(link.getRemote());
      case Frame.ClientPortRequest _ -> clientPortMonitor.checkPeerPort(link);
      case Frame.ClientPortResult result -> clientPortMonitor.onPeerResult(link, result.isOpen());
      case Frame.PasswordFingerprints passwords ->
          passwordComparison.onFingerprints(link, passwords.fingerprints());
      case Frame.AddressList list -> learnAddresses(list.addresses());
    }
  }

  private void updateCores(Link link, Frame.CoreList list) {
    if (link.updateCores(list)) {
      List.copyOf(endpoints.values()).forEach(endpoint -> endpoint.updateRoutes(link, false));
      shareAddresses(link);
      if (link.getRemote().name().equals(transport.getSelf().name())) {
        checkOwnAddress();
      }
    }
  }

  /** Tells {@code recipient} where the other connected processes of its groups listen. */
  private void shareAddresses(Link recipient) {
    List<MemberAddress> addresses =
        links.values().stream()
            .filter(link -> link != recipient)
            .filter(link -> link.getCores().stream().anyMatch(c -> recipient.hostsGroup(c.group())))
            .map(Link::getAdvertisedTarget)
            .toList();
    recipient.write(new Frame.AddressList(addresses));
    recipient.flush();
  }

  private final class FrameHandler extends ChannelInboundHandlerAdapter {
    private final Link link;
    private final DeliveryMonitor monitor;
    private boolean hasReadFrame;

    FrameHandler(Link link, DeliveryMonitor monitor) {
      this.link = link;
      this.monitor = monitor;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf input = (ByteBuf) message;
      Frame frame;
      try {
        frame = FrameCodec.decode(input);
      } finally {
        input.release();
      }
      hasReadFrame = true;
      if (link.isConnected()) {
        monitor.recordReadFrame(frame instanceof Frame.Pong);
        handleFrame(link, context.channel(), frame);
      }
    }

    /** Also follows a read that completed no frame. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      monitor.recordReadBytes();
      if (!hasReadFrame && context.channel().isActive()) {
        List.copyOf(endpoints.values()).forEach(endpoint -> endpoint.reportPartialFrame(link));
      }
      hasReadFrame = false;
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (!(cause instanceof IOException)) {
        problemLog.accept("closing the connection to " + link.getRemote() + ": " + cause);
      }
      context.close();
    }
  }

  private final class DialListener implements Dialer.Listener {
    @Override
    public boolean isConnected(MemberAddress target) {
      ProcessInfo self = transport.getSelf();
      return (target.name().equals(self.name()) && target.address().equals(self.address()))
          || hasDeliveringLink(target);
    }

    @Override
    public void onDialSucceeded(MemberAddress target, Channel channel) {
      addChannel(channel, target.address());
    }

    @Override
    public void onDialFailed(MemberAddress target, Throwable cause, int attemptCount) {
      handshakeFailures.recordDialFailure(target, cause, attemptCount);
      if (isRefusal(cause)) {
        closeStalledLinks(target);
      }
      if (isRefusal(cause) && !isInUse(target.address())) {
        List.copyOf(endpoints.values())
            .forEach(endpoint -> endpoint.getListener().onConnectionRefused(target.address()));
      }
      if (attemptCount >= PERSISTENT_FAILURE_COUNT && addressSources.forgetAddress(target)) {
        refreshAddresses();
      }
      if (attemptCount == PERSISTENT_FAILURE_COUNT
          && !PeerTransport.isConnectionRefused(cause)
          && !(cause instanceof ConnectTimeoutException)) {
        problemLog.accept("cannot connect to " + target + ": " + cause.getMessage());
      }
    }

    /** Returns whether a process of the group now has {@code address}, under whatever name. */
    private boolean isInUse(Address address) {
      return address.equals(transport.getSelf().address())
          || links.values().stream().anyMatch(link -> link.getAddresses().contains(address));
    }

    private static boolean isRefusal(Throwable cause) {
      return cause instanceof HandshakeException rejected
          ? rejected.getRejection().isRecycledAddress()
          : PeerTransport.isConnectionRefused(cause);
    }
  }

  /** Returns the addresses of the connected data members of {@code group}. */
  public List<MemberAddress> listPeerAddresses(GroupId group) {
    return links.values().stream()
        .filter(link -> layout.parseGroup(link.getRemote().name()).equals(Optional.of(group)))
        .flatMap(link ->
            link.getAddresses().stream()
                .map(address -> new MemberAddress(link.getRemote().name(), address)))
        .distinct()
        .toList();
  }
}
