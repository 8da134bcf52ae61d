package io.rejoindb.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.GroupSettings;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.status.RequestResult;
import io.rejoindb.records.RecordOptions;
import io.rejoindb.records.RecordService;
import io.rejoindb.server.moves.MoveHost;
import io.rejoindb.topology.Topology;
import io.rejoindb.transport.NettyTaskLoop;
import io.rejoindb.transport.PeerConnector;
import java.lang.reflect.Proxy;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class SlotActionsTest {
  @Test
  void announcedGroupsRaiseTheLimitThatTheMoverReads() {
    var layout = new ClusterLayout("orders", 1, 3, 0);
    var group = new GroupId(0);
    var topology =
        new Topology(
            layout,
            layout.getMemberName(group, 0),
            new Address("127.0.0.1", 7000),
            _ -> Optional.empty());
    var records =
        new RecordService(
            RecordOptions.createDefault(),
            new GroupSettings(layout.getDimensions(), layout.getInitialSlots(group), 60_000),
            null,
            new NettyTaskLoop(new EmbeddedChannel().eventLoop()),
            _ -> {});
    var connectorStub =
        (PeerConnector)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {PeerConnector.class},
                (_, _, _) -> null);
    var host = new MoveHost(null, Runnable::run, connectorStub, topology, records);
    assertThat(host.getGroupIdLimit()).isEqualTo(1);

    var result = SlotActions.runAction(records.findMover(), new AdminAction.AnnounceGroups(3));

    assertThat(result).isEqualTo(RequestResult.accept("the group id limit is at least 3"));
    assertThat(host.getGroupIdLimit()).isEqualTo(3);
  }
}
