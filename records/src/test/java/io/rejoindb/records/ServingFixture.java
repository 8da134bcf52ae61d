package io.rejoindb.records;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a serving leader, a connection to it, and a follower that can take over. */
abstract class ServingFixture {
  @TempDir Path directory;
  TestReplica leader;
  TestReplica follower;
  TestConnection client;

  @BeforeEach
  final void startReplicas() throws IOException {
    leader = new TestReplica(directory.resolve("leader")).startServing();
    follower = new TestReplica(directory.resolve("follower"));
    client = leader.connect();
  }

  @AfterEach
  final void closeReplicas() throws IOException {
    leader.close();
    follower.close();
  }

  /** Makes the follower the leader, and connects {@code client} to it. */
  final void failOver() {
    TestReplica oldLeader = leader;
    leader = follower.takeOverFrom(oldLeader);
    follower = oldLeader;
    client = leader.connect();
  }

  /** Runs {@code count} commands as one pipeline. */
  final List<String> callAll(int count, IntFunction<String> createCommand) {
    return TestConnection.formatAll(
        client.send(IntStream.range(0, count).mapToObj(createCommand).toArray(String[]::new)));
  }

  final long getVersion(String key) {
    return Long.parseLong(client.call("RJ.VERSION " + key));
  }
}
