package io.rejoindb.simulation.serving;

import static io.rejoindb.simulation.kernel.EventLoop.MICROSECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static java.util.Objects.requireNonNull;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.SlotClaim;
import io.rejoindb.config.SlotSet;
import io.rejoindb.config.ballot.BallotRequest;
import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.records.moves.BallotReply;
import io.rejoindb.records.moves.MoveCodec;
import io.rejoindb.records.moves.MovePort;
import io.rejoindb.records.moves.MoveReply;
import io.rejoindb.records.moves.MoveRequest;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.topology.GroupView;
import io.rejoindb.topology.LostLeaders;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * What connects the groups of a run: the requests between their leaders, and the hints about slots
 * that gossip would spread. Partitions within a group do not cut these links, so a deposed leader
 * keeps sending and receiving.
 */
public final class GroupLinks implements MovePort {
  /** The address at which every member of another group seems to listen. */
  public static final Address OTHER_GROUP_ADDRESS = new Address("other-group", 1);

  private static final long LATENCY = 200 * MICROSECOND;
  private static final long MAX_DELAY = 3 * SECOND;
  private static final long REPLY_TIMEOUT = 5 * SECOND;

  /**
   * The links of one seed.
   *
   * @param faultProbability the chance of each of loss, delay and duplication of a message
   * @param fullDiskProbability the chance that a target finds too little free space
   * @param scanBytes see {@link MovePort#getScanBytes}
   */
  public record Settings(double faultProbability, double fullDiskProbability, long scanBytes) {
    public static final Settings RELIABLE = new Settings(0, 0, 128 << 10);

    public static Settings draw(SeededRandom random) {
      return new Settings(
          random.drawElement(List.of(0.0, 0.02, 0.1, 0.25)),
          random.drawChance(0.2) ? 0.05 : 0,
          random.drawLogUniform(100, RELIABLE.scanBytes));
    }
  }

  private final Environment environment;
  private final SeededRandom random;
  private final ClusterLayout layout;
  private final Map<GroupId, ServingHosts> hostsByGroup = new TreeMap<>();
  private Settings settings;
  private int requestCount;
  private int viewCount;

  public GroupLinks(Environment environment, ClusterLayout layout, Settings settings) {
    this.environment = environment;
    this.layout = layout;
    this.settings = settings;
    random = environment.random();
  }

  public ClusterLayout getLayout() {
    return layout;
  }

  public ServingHosts getHosts(GroupId group) {
    return requireNonNull(hostsByGroup.get(group));
  }

  /** Messages that are already delayed still arrive. */
  public void stopFaults() {
    settings = new Settings(0, 0, settings.scanBytes);
  }

  void addGroup(GroupId group, ServingHosts hosts) {
    hostsByGroup.put(group, hosts);
  }

  /** Tells each present process of the other groups, after a delay of its own. */
  void publishClaims(GroupId group, List<SlotClaim> claims) {
    MemberAddress leader = new MemberAddress(layout.getMemberName(group, 0), OTHER_GROUP_ADDRESS);
    GroupView view =
        new GroupView(
            group, ++viewCount, 1, Term.ZERO, leader, List.of(leader), claims, LostLeaders.NONE);

    hostsByGroup.forEach((other, hosts) -> {
      if (!other.equals(group)) {
        hosts
            .listHosts()
            .forEach(host -> host.receiveView(view, random.drawLogUniform(LATENCY / 2, MAX_DELAY)));
      }
    });
  }

  @Override
  public void sendRequest(GroupId group, MoveRequest request, Consumer<MoveReply> callback) {
    int number = ++requestCount;
    environment
        .trace()
        .recordMessage("link", () -> number + " to group " + group + ": " + formatRequest(request));
    AtomicBoolean isAnswered = new AtomicBoolean();
    Consumer<MoveReply> answer =
        reply -> {
          if (!isAnswered.getAndSet(true)) {
            environment.trace().recordMessage("link", () -> number + " gets " + reply);
            callback.accept(
                Decoder.decode(
                    ByteBuffer.wrap(Encoder.encode(reply, MoveCodec::writeReply)),
                    MoveCodec::readReply));
          }
        };
    Runnable fail = () -> answer.accept(MoveReply.Status.UNAVAILABLE);
    byte[] bytes = Encoder.encode(request, MoveCodec::writeRequest);
    transmit(
        () ->
            deliverRequest(
                group, number, bytes, reply -> transmit(() -> answer.accept(reply), fail)),
        fail);
    while (drawFault()) {
      environment.loop().schedule(drawDelay(), () -> deliverRequest(group, number, bytes, _ -> {}));
    }
    environment.loop().schedule(random.drawLogUniform(REPLY_TIMEOUT / 10, REPLY_TIMEOUT), fail);
  }

  /**
   * Passes {@code request} to a leader of {@code group}, any number of times and after any delay.
   */
  public void sendBallotRequest(
      GroupId group, BallotRequest request, Consumer<BallotReply> callback) {
    Runnable deliver =
        () -> {
          ServingHost leader = getHosts(group).drawLeader(random);
          environment
              .trace()
              .recordMessage(
                  "ballot", () -> request + " arrives at " + leader + " of group " + group);
          if (leader != null) {
            leader
                .getMover()
                .handleBallotRequest(
                    request, reply -> transmit(() -> callback.accept(reply), () -> {}));
          }
        };
    transmit(deliver, () -> {});
    while (drawFault()) {
      environment.loop().schedule(drawDelay(), deliver);
    }
  }

  public List<GroupId> listGroups() {
    return layout.getGroups();
  }

  /** Returns the hint of any process, which may be outdated. */
  @Override
  public GroupId findSlotOwner(int slot) {
    List<ServingHost> hosts = getHosts(random.drawElement(listGroups())).listHosts();
    return hosts.isEmpty()
        ? layout.getInitialOwner(slot)
        : random.drawElement(hosts).findSlotOwner(slot);
  }

  @Override
  public UUID drawMoveId() {
    return new UUID(random.nextLong(), random.nextLong());
  }

  @Override
  public long getScanBytes() {
    return settings.scanBytes;
  }

  @Override
  public void findLeastFreeSpace(Consumer<MoveReply.FreeSpace> callback) {
    long availableBytes = random.drawChance(settings.fullDiskProbability) ? 0 : Long.MAX_VALUE;
    callback.accept(new MoveReply.FreeSpace(new MemberName("replica"), availableBytes));
  }

  @Override
  public long estimateBytes(SlotSet slots) {
    return 0;
  }

  private void transmit(Runnable onArrival, Runnable onLoss) {
    boolean isLost = drawFault();
    environment
        .loop()
        .schedule(isLost || drawFault() ? drawDelay() / 10 : LATENCY, isLost ? onLoss : onArrival);
  }

  private void deliverRequest(
      GroupId group, int number, byte[] bytes, Consumer<MoveReply> callback) {
    ServingHost leader = getHosts(group).drawLeader(random);
    environment.trace().recordMessage("link", () -> number + " arrives at " + leader);
    if (leader == null) {
      callback.accept(MoveReply.Status.UNAVAILABLE);
    } else {
      leader
          .getMover()
          .handleRequest(Decoder.decode(ByteBuffer.wrap(bytes), MoveCodec::readRequest), callback);
    }
  }

  private boolean drawFault() {
    return random.drawChance(settings.faultProbability);
  }

  private long drawDelay() {
    return random.drawLogUniform(LATENCY, MAX_DELAY);
  }

  private static String formatRequest(MoveRequest request) {
    return request instanceof MoveRequest.Copy copy
        ? "Copy %s from %s to %s, freeze %d"
            .formatted(copy.moveId(), copy.from(), copy.batch().end(), copy.freezeNumber())
        : request.toString();
  }
}
