package io.rejoindb.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.topology.GossipMessage.Digest;
import io.rejoindb.topology.GossipMessage.Views;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ViewFloodTest implements GossipHost {
  private static final ClusterLayout LAYOUT = new ClusterLayout("orders", 250, 5, 0);
  private static final MemberAddress MEMBER =
      new MemberAddress(new MemberName("orders-0-0"), new Address("host", 7000));

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Topology topology =
      new Topology(LAYOUT, MEMBER.name(), MEMBER.address(), _ -> Optional.empty());
  private final ViewFlood flood = new ViewFlood(topology, this);
  private final RecordingLink link = new RecordingLink();

  @Test
  void sendsOnlyViewsThatDifferFromTheDigest() {
    flood.mergeView(createView(1, 1, 11));
    flood.mergeView(createView(2, 1, 12));
    flood.mergeView(createView(3, 1, 13));

    flood.receiveDigest(link, new Digest(new int[] {0, 11, 99}));
    runBatches();

    assertThat(link.getViews()).containsExactly(createView(2, 1, 12), createView(3, 1, 13));
    assertThat(((Digest) link.messages.getFirst()).viewIds()).startsWith(0, 11, 12, 13, 0);
  }

  @Test
  void splitsAllViewsIntoBoundedBatches() {
    LAYOUT.getGroups().forEach(group -> flood.mergeView(createView(group.value(), 1, 7)));

    flood.receiveDigest(link, new Digest(new int[0]));
    runBatches();

    assertThat(link.getBatches()).extracting(List::size).containsExactly(100, 100, 50);
  }

  @Test
  void sendsOnlyTheLatestViewOnceSlowLinkIsWritable() {
    flood.receiveDigest(link, new Digest(new int[0]));
    link.isWritable = false;
    for (int version = 1; version <= 3; version++) {
      flood.mergeView(createView(1, version, version));
      flood.sendHeartbeats();
      runBatches();
    }

    link.isWritable = true;
    runBatches();

    assertThat(link.getViews()).containsExactly(createView(1, 3, 3));
  }

  @Test
  void passesViewOnButNotBack() {
    RecordingLink source = new RecordingLink();
    flood.receiveDigest(source, new Digest(new int[0]));
    flood.receiveDigest(link, new Digest(new int[0]));

    flood.receiveViews(source, List.of(createView(1, 1, 5), createView(250, 1, 6)));
    runBatches();

    assertThat(source.getViews()).isEmpty();
    assertThat(link.getViews()).containsExactly(createView(1, 1, 5), createView(250, 1, 6));
  }

  @Test
  void keepsTheHigherIdAmongEqualVersions() {
    flood.mergeView(createView(1, 4, 8));
    flood.mergeView(createView(1, 4, 9));
    flood.mergeView(createView(1, 4, 7));

    assertThat(topology.getViews()).containsExactly(createView(1, 4, 9));
  }

  @Override
  public void schedule(Duration delay, Runnable task) {
    tasks.add(task);
  }

  @Override
  public void connect(MemberName name, Address address, Consumer<GossipLink> onFinished) {
    throw new UnsupportedOperationException("the flood opens no connection");
  }

  /** The limit ends the retries for a link that is not writable. */
  private void runBatches() {
    for (int i = 0; i < 10 && !tasks.isEmpty(); i++) {
      tasks.remove().run();
    }
  }

  private static GroupView createView(int groupIndex, long version, int id) {
    return new GroupView(
        new GroupId(groupIndex), version, id, new Term(1), MEMBER, List.of(MEMBER));
  }

  /** Keeps the messages as the other end would decode them. */
  private static final class RecordingLink implements GossipLink {
    final List<GossipMessage> messages = new ArrayList<>();
    boolean isWritable = true;

    List<List<GroupView>> getBatches() {
      return messages.stream()
          .filter(Views.class::isInstance)
          .map(message -> ((Views) message).views())
          .toList();
    }

    List<GroupView> getViews() {
      return getBatches().stream().flatMap(List::stream).toList();
    }

    @Override
    public void setReceiver(BiConsumer<GossipLink, GossipMessage> receiver) {}

    @Override
    public void addCloseListener(Runnable listener) {}

    @Override
    public boolean isWritable() {
      return isWritable;
    }

    @Override
    public void send(GossipMessage message) {
      assertThat(isWritable).as("the link is writable").isTrue();
      messages.add(GossipCodec.decode(ByteBuffer.wrap(GossipCodec.encode(message))));
    }

    @Override
    public void close() {
      throw new AssertionError("the link was closed");
    }
  }
}
