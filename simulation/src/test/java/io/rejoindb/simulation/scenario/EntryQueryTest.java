package io.rejoindb.simulation.scenario;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.port.EntryQuery;
import io.rejoindb.consensus.port.EntryQueryResult;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.HostSettings;
import io.rejoindb.simulation.host.Member;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.Trace;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EntryQueryTest {
  @Test
  void replacedMemberThatStillRunsDoesNotHideACompaction() {
    Group group =
        Group.create(
            Environment.create(0, Trace.Output.NONE),
            new Group.Shape(3, 0),
            new HostSettings(
                Timing.DEFAULT,
                HostSettings.createStorageOptions(4_096),
                MILLISECOND,
                MILLISECOND,
                0,
                true,
                0),
            Checkers.Scope.ALL);
    Script script = new Script(group);
    script.createGroup("A");
    CoreHost leader = script.listProcesses("A").getFirst().getCore();
    EntryQuery query =
        new EntryQuery(
            leader.getSession().history().id(), leader.getStatus().commitPosition(), 1 << 20, 0);
    Member replaced = script.listProcesses("B").getFirst().getMember();
    Member replacement = new Member(new MemberName("N"), MemberKind.DATA, 1);
    group
        .scheduler()
        .start(replacement, group.cluster().createVolume(), group.scheduler().drawFreeAddress());
    group.scheduler().publishAddress(replacement);
    script.cutPower("B");
    script.settle();
    group.operator().replaceMember(replaced, replacement);
    script.require(
        "N has a seat", () -> leader.getMembership().findSeat(replacement.name()) != null);
    for (int count = 0; count < 3; count++) {
      script.requireCompaction();
    }

    script.restart("B");
    script.settle();

    // As it does if the position is in the uncommitted end of its log.
    script.dropMessages((sender, _, message) ->
        sender.name().equals(replaced.name()) && message instanceof Message.LogResponse);
    List<EntryQueryResult> results = new ArrayList<>();
    leader.deliver(replica -> replica.queryEntries(leader.getSession(), query, results::add));
    script.require("the query ends", () -> !results.isEmpty());
    assertThat(results).containsExactly(EntryQueryResult.Failure.COMPACTED);
  }
}
