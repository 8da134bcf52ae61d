package io.rejoindb.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.testbed.cluster.ServerProcess;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A gateway with one event loop, whose clients share its connections to the leader. */
class SlowCommandsTest {
  private static final String LOOP = "for\ti=1,12e6\tdo\tend\t";
  private static final int ROUND_COUNT = 5;

  @RegisterExtension final Clusters clusters = new Clusters();

  /** The last element of a pipeline is slow, on each path through which a leader executes one. */
  @Test
  void otherClientIsAnsweredWhileASlowCommandRuns() throws Exception {
    ServerProcess gateway =
        clusters
            .start(clusters.create(new ClusterLayout("orders", 1, 3, 0), 0, Clusters.STABLE_LEADER))
            .startGateway("--threads=1", "--timeout=2m");
    TextConnection slowClient = clusters.closeLater(new TextConnection(gateway));
    TextConnection otherClient = clusters.closeLater(new TextConnection(gateway));
    String members =
        IntStream.range(0, 50_000).mapToObj(index -> " " + index).collect(Collectors.joining());
    slowClient.call("SADD {a}set" + members);
    int incrementCount = 0;

    for (List<String> pipeline :
        List.of(
            List.of("EVAL_RO " + LOOP + " 1 a"),
            List.of("EVAL " + LOOP + "return(redis.call('incr','a')) 1 a"),
            List.of("MULTI", "INCR a", "EVAL " + LOOP + " 1 a", "EXEC"),
            List.of("SINTERCARD 20" + " {a}set".repeat(20)))) {
      for (String command : pipeline) {
        slowClient.send(command);
      }
      FutureTask<String> slowReply =
          new FutureTask<>(() -> {
            for (int index = 1; index < pipeline.size(); index++) {
              slowClient.readReply();
            }
            return slowClient.readReply();
          });
      Thread.ofPlatform().start(slowReply);
      for (int round = 0; round < ROUND_COUNT; round++) {
        assertThat(otherClient.call("INCR b")).isEqualTo(Integer.toString(++incrementCount));
        assertThat(otherClient.call("GET b")).isEqualTo(Integer.toString(incrementCount));
      }

      assertThat(slowReply.isDone()).as(pipeline.toString()).isFalse();
      assertThat(slowReply.get()).isIn("nil", "1", "[2, nil]", "50000");
    }
  }
}
