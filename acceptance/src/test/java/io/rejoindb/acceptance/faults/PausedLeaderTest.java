package io.rejoindb.acceptance.faults;

import static io.rejoindb.acceptance.faults.GroupAssertions.GROUP;
import static io.rejoindb.acceptance.faults.GroupAssertions.KEY;
import static io.rejoindb.acceptance.faults.GroupAssertions.assertValue;
import static io.rejoindb.testbed.cluster.LocalCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.BackgroundLoad;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.RespConnection;
import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.resp.Reply;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import io.rejoindb.testbed.cluster.Volumes;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketException;
import java.util.List;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader is paused and replaced, with client requests waiting in its sockets when it resumes. */
@Execution(ExecutionMode.CONCURRENT)
class PausedLeaderTest {
  @RegisterExtension final Clusters clusters = new Clusters();

  @ParameterizedTest(name = "{0} witnesses")
  @ValueSource(ints = {0, 1})
  void replacedLeaderAnswersNothingAndExits(int witnessCount) throws Exception {
    LocalCluster cluster = clusters.start(1, witnessCount);
    RejoinClient client = clusters.connect(cluster);
    BackgroundLoad load = clusters.startLoad(cluster);
    client.execute(Commands.set(KEY, "old"));
    MemberName leader = cluster.waitForLeader(GROUP);
    ServerProcess zombie = cluster.getProcess(leader);
    RespConnection reader = clusters.closeLater(new RespConnection(zombie.getAddress()));
    RespConnection writer = clusters.closeLater(new RespConnection(zombie.getAddress()));
    assertThat(reader.call("GET", KEY)).isEqualTo(Reply.bulk("old"));
    assertThat(writer.call("SET", KEY, "old")).isEqualTo(Reply.OK);

    zombie.pause();
    Volumes volumes = cluster.getVolumes();
    volumes.attachVolume(leader, volumes.copyIdleVolume(leader, zombie.getVolume()));
    cluster.getAddresses().moveToSpareAddress(leader);
    cluster.getAddresses().publishAddresses(List.of(leader));
    cluster.start(leader).waitForEvent("PROVEN", TIMEOUT);
    client.execute(Commands.set(KEY, "new"));
    reader.send("GET", KEY);
    writer.send("SET", KEY, "through the zombie");
    zombie.resume();

    assertNoResult(reader);
    assertNoResult(writer);
    assertThat(zombie.waitForExit(TIMEOUT)).isEqualTo(ServerProcess.EXIT_SUPERSEDED);
    assertValue(client, KEY, "new");
    cluster.waitUntilHealthy();
    load.verify();
  }

  private static void assertNoResult(RespConnection connection) throws IOException {
    try {
      assertThat(connection.readReply()).isInstanceOf(Reply.SimpleError.class);
    } catch (EOFException | SocketException _) {
      // The zombie exited before it answered.
    }
  }
}
