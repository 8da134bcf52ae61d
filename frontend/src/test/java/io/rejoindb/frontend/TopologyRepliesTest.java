package io.rejoindb.frontend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.SlotEpoch;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LeaderHint;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.frontend.cluster.TopologyReplies;
import io.rejoindb.resp.Reply;
import io.rejoindb.topology.GroupView;
import io.rejoindb.topology.Topology;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TopologyRepliesTest {
  private static final Address ADDRESS = new Address("host", 7000);

  @Test
  void encodesOnlyTheChangedGroupAgain() {
    Topology topology = createTopology("orders", 2);
    TopologyReplies replies = new TopologyReplies(topology);
    List<Reply> before = ((Reply.Array) replies.getSlots()).elements();

    topology.setOwnLeader(
        new LeaderHint(new MemberName("orders-0-3"), new Address("leader", 7000), new Term(2)));

    List<Reply> after = ((Reply.Array) replies.getSlots()).elements();
    assertThat(getText(before.getFirst())).doesNotContain("leader");
    assertThat(getText(after.getFirst())).containsSubsequence("leader", "host");
    assertThat(after.getLast()).isSameAs(before.getLast());
  }

  @Test
  void listsTheSameNodesForEachRangeOfAGroup() {
    Topology topology = createTopology("orders", 1);
    topology.refreshConfiguration(topology.getLayout().withAddedGroups(1));
    topology.setOwnership(
        SlotOwnership.createInitial(SlotSet.ALL.ranges())
            .assignSlots(SlotSet.ofRange(5, 9), SlotEpoch.fromLong(1), new GroupId(1)));

    List<Reply> entries = ((Reply.Array) new TopologyReplies(topology).getSlots()).elements();

    // The first three lines have the array's length and the range.
    assertThat(getText(entries.getLast()).lines().skip(3).toList())
        .isEqualTo(getText(entries.getFirst()).lines().skip(3).toList());
  }

  @Test
  void listsFragmentedRangesInOrderAndGroupsWithoutSlots() {
    Topology topology = createTopology("orders", 1);
    topology.refreshConfiguration(topology.getLayout().withAddedGroups(2));
    topology.setOwnership(
        SlotOwnership.createInitial(SlotSet.ALL.ranges())
            .assignSlots(SlotSet.ofRange(5, 9), SlotEpoch.fromLong(1), new GroupId(2)));
    TopologyReplies replies = new TopologyReplies(topology);

    assertThat(
            getText(Reply.preEncode(replies.getSlots()))
                .lines()
                .filter(line -> line.startsWith(":") && !line.equals(":7000")))
        .containsExactly(":0", ":4", ":5", ":9", ":10", ":16383");
    assertThat(
            getText(replies.getNodes())
                .lines()
                .filter(line -> line.contains("master"))
                .map(line -> line.split("connected", -1)[1]))
        .containsExactly(" 0-4 10-16383", "", " 5-9");
    assertThat(((Reply.Array) replies.getShards()).elements()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "the-longest-name-that-a-cluster-may-have"})
  void givesEachMemberItsOwnNodeId(String clusterName) {
    String nodes = getText(new TopologyReplies(createTopology(clusterName, 400)).getNodes());

    assertThat(
            nodes
                .lines()
                .filter(line -> line.contains("connected"))
                .map(line -> line.split(" ", 2)[0]))
        .hasSize(2_000)
        .doesNotHaveDuplicates()
        .allMatch(id -> id.matches("[0-9a-f]{40}"));
  }

  @Test
  void listsNoUnverifiedAddressOfTwoGroupsExceptForARouter() {
    Topology topology = createTopology("orders", 2);
    var leader = new MemberAddress(new MemberName("orders-1-0"), new Address("host0", 7000));
    topology.mergeView(new GroupView(new GroupId(1), 1, 1, new Term(1), leader, List.of(leader)));
    TopologyReplies replies = new TopologyReplies(topology);

    assertThat(getText(replies.getNodes()))
        .contains("host0:1@2 master")
        .doesNotContain("host0:7000");
    assertThat(getText(Reply.preEncode(replies.getRouterSlots()))).doesNotContain(":1\r");
  }

  @Test
  void listsAFormerLeaderAsAReplica() {
    Topology topology = createTopology("orders", 2);
    GroupId group = new GroupId(1);
    var former = new MemberAddress(new MemberName("orders-1-0"), new Address("former", 7000));
    var current = new MemberAddress(new MemberName("orders-1-1"), new Address("current", 7000));
    List<MemberAddress> members = List.of(former, current);
    topology.mergeView(new GroupView(group, 1, 1, new Term(1), former, members));
    topology.mergeView(new GroupView(group, 2, 2, new Term(2), current, members));

    String nodes = getText(new TopologyReplies(topology).getNodes());
    assertThat(nodes).contains("current:7000@7001 master", "former:7000@7001 slave");
  }

  private static Topology createTopology(String clusterName, int groupCount) {
    ClusterLayout layout = new ClusterLayout(clusterName, groupCount, 5, 0);
    return new Topology(
        layout,
        layout.getMemberName(new GroupId(0), 0),
        ADDRESS,
        name -> layout.findGroup(name).map(group -> new Address("host" + group, ADDRESS.port())));
  }

  private static String getText(Reply reply) {
    return new String(((Reply.PreEncoded) reply).resp2(), UTF_8);
  }
}
