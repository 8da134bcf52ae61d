package io.rejoindb.simulation.gateway;

import static io.rejoindb.simulation.kernel.EventLoop.MICROSECOND;
import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.records.keyspace.TokenPolicy;
import io.rejoindb.simulation.host.Cluster;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.ExitCause;
import io.rejoindb.simulation.host.Observer;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.simulation.serving.GroupLinks;
import io.rejoindb.simulation.serving.ProposedEntry;
import io.rejoindb.simulation.serving.ServingHosts;
import io.rejoindb.simulation.serving.ServingSettings;
import io.rejoindb.simulation.serving.SimulatedChannel;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The connections from a gateway to the simulated replicas. Some stall, and some are reset instead
 * of delivering a request or a reply.
 *
 * <p>All groups use the same addresses, and know each other under one stand-in address. So the
 * handshake selects the group, and the stand-in leads to any of its processes.
 */
public final class ReplicaNetwork {
  private static final long MAX_LATENCY = 400 * MICROSECOND;
  private static final long MAX_STALL = 200 * MILLISECOND;
  private static final int SOCKET_BUFFER_BYTES = 1 << 20;
  private static final int NODE_ID_LENGTH = 40;
  private static final Pattern LETTER_NODE_ID = Pattern.compile("(?<=\n)[45][0-9a-f]0{38}(?=\r)");
  private static final Pattern SESSION_GROUP =
      Pattern.compile("RJ\\.SESSION\r\n\\$\\d+\r\n[^\r]+\r\n\\$\\d+\r\n(\\d+)\r\n");

  private final Environment environment;
  private final SeededRandom random;
  private final GroupLinks links;
  private final ServingSettings settings;
  private final Map<GroupId, Cluster> clustersByGroup = new TreeMap<>();
  private final List<Link> openLinks = new ArrayList<>();
  private double resetProbability;
  private double stallProbability;

  /** It takes {@code drawn} with the default token window, which exceeds the gateway's timeout. */
  public ReplicaNetwork(Environment environment, GroupLinks links, ServingSettings drawn) {
    this.environment = environment;
    this.links = links;
    random = environment.random().fork();
    settings =
        new ServingSettings(
            drawn.frontend(),
            drawn.maxQueueDelay(),
            drawn.maxLoopWorkBytes(),
            TokenPolicy.DEFAULT,
            drawn.missProbability(),
            drawn.stallProbability(),
            SOCKET_BUFFER_BYTES);
  }

  /** Gives the processes of {@code cluster} their request paths. */
  public void addGroup(GroupId group, Cluster cluster) {
    clustersByGroup.put(group, cluster);
    GroupObserver observer = new GroupObserver(group);
    cluster.addObserver(new ServingHosts(cluster, group, links, settings, observer));
    cluster.addObserver(observer);
  }

  public void startFaults() {
    resetProbability = random.drawElement(List.of(0.0, 0.005, 0.05));
    stallProbability = random.drawElement(List.of(0.0, 0.005, 0.05));
  }

  public void stopFaults() {
    resetProbability = 0;
    stallProbability = 0;
  }

  /** Returns the gateway's end of a new connection to {@code address}. */
  SimulatedChannel openConnection(Address address) {
    Link link = new Link(address);
    openLinks.add(link);
    return link.gatewayEnd;
  }

  private final class GroupObserver implements Observer, ServingHosts.Listener {
    private final GroupId group;

    GroupObserver(GroupId group) {
      this.group = group;
    }

    @Override
    public void onServingStarted(CoreHost core, ServingSession session) {
      if (!core.getStorage().getRows().getFormat().isAtLeast(GroupFormat.LATEST)) {
        links.getHosts(group).getHost(core.getProcess()).requestFormat(GroupFormat.LATEST);
      }
    }

    @Override
    public void onProcessExited(ReplicaProcess process, ExitCause cause) {
      openLinks.stream()
          .filter(link -> process.equals(link.process))
          .forEach(link -> link.toGateway.schedule(link::reset));
    }

    @Override
    public void onEntryProposed(ProposedEntry entry) {}

    @Override
    public void onTimeRead(CoreHost core, AgreedTime time) {}
  }

  private final class Link {
    final Address address;
    final Direction toReplica = new Direction();
    final Direction toGateway = new Direction();
    final SimulatedChannel gatewayEnd = new SimulatedChannel(toReplica, SOCKET_BUFFER_BYTES);
    @Nullable ReplicaProcess process;
    @Nullable SimulatedChannel replicaEnd;
    GroupId group = new GroupId(0);
    boolean isReset;

    Link(Address address) {
      this.address = address;
    }

    void deliverRequests() {
      ByteBuf bytes = gatewayEnd.takeSentBytes();
      if (bytes.isReadable() && replicaEnd == null) {
        acceptConnection(bytes.toString(ISO_8859_1));
      }
      if (replicaEnd != null) {
        replicaEnd.addReceivedBytes(bytes);
      }
    }

    void acceptConnection(String handshake) {
      Matcher session = SESSION_GROUP.matcher(handshake);
      group =
          session.find()
              ? new GroupId(Integer.parseInt(session.group(1)))
              : random.drawElement(links.listGroups());
      List<ReplicaProcess> candidates =
          clustersByGroup.entrySet().stream()
              .filter(entry -> entry.getKey().equals(group))
              .flatMap(entry -> entry.getValue().listProcesses().stream())
              .filter(each ->
                  address.equals(each.getAddress())
                      || address.equals(GroupLinks.OTHER_GROUP_ADDRESS))
              .toList();
      if (candidates.isEmpty()) {
        reset();
      } else {
        process = random.drawElement(candidates);
        replicaEnd = links.getHosts(group).getHost(process).acceptConnection(toGateway);
      }
    }

    /** A simulated member's name is a letter, from which the engine cannot read its group. */
    ByteBuf replaceNodeIds(ByteBuf replies) {
      String name = HexFormat.of().formatHex(("s-" + group + "-0").getBytes(ISO_8859_1));
      String nodeId = name + "0".repeat(NODE_ID_LENGTH - name.length());
      return Unpooled.copiedBuffer(
          LETTER_NODE_ID.matcher(replies.toString(ISO_8859_1)).replaceAll(nodeId), ISO_8859_1);
    }

    void reset() {
      isReset = true;
      openLinks.remove(this);
      gatewayEnd.resetConnection();
      if (replicaEnd != null) {
        replicaEnd.resetConnection();
      }
    }

    /** Delivers the bytes of one end in their order. */
    private final class Direction implements SimulatedChannel.RemoteEnd {
      private long lastArrivalTime;

      void schedule(Runnable delivery) {
        long now = environment.loop().getTime();
        long maxDelay = random.drawChance(stallProbability) ? MAX_STALL : MAX_LATENCY;
        lastArrivalTime = Math.max(lastArrivalTime, now + random.nextLong(maxDelay));
        environment
            .loop()
            .schedule(
                lastArrivalTime - now,
                () -> {
                  if (!isReset) {
                    delivery.run();
                  }
                });
      }

      @Override
      public void onBytesSent() {
        schedule(this::deliverBytes);
      }

      @Override
      public void onClosed() {
        schedule(Link.this::reset);
      }

      private void deliverBytes() {
        if (random.drawChance(resetProbability)) {
          environment.counters().increment(GatewayPath.REPLICA_CONNECTION_RESET);
          reset();
        } else if (equals(toReplica)) {
          deliverRequests();
        } else if (replicaEnd != null) {
          gatewayEnd.addReceivedBytes(replaceNodeIds(replicaEnd.takeSentBytes()));
        }
      }
    }
  }
}
