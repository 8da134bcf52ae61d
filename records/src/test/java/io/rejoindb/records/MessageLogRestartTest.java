package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.records.channel.MessageLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A replica restarts on a store that has one write after a reader's position. A write without a
 * message wakes no reader, so even an idle one has such a position for up to a second.
 */
class MessageLogRestartTest {
  @TempDir Path directory;
  private Path restartDirectory;
  private long readerIndex;
  private long storeIndex;

  @BeforeEach
  void writeWithoutPublishing() throws IOException {
    restartDirectory = Files.createDirectory(directory.resolve("restart"));
    try (TestReplica leader = new TestReplica(directory.resolve("first")).startServing()) {
      TestConnection client = leader.connect();
      client.call("SET a 1");
      readerIndex = leader.getLog().size();
      client.call("SET a 2");
      storeIndex = leader.getLog().size();
      assertThat(readMessages(leader, readerIndex).messages()).isEmpty();
      leader.store.checkpoint("copy");
      Files.move(
          leader.disk.resolve("copy"), restartDirectory.resolve(TestReplica.STORE_DIRECTORY));
    }
  }

  @Test
  void readerAtTheIndexOfTheStoreContinues() throws IOException {
    try (TestReplica restarted = new TestReplica(restartDirectory)) {
      assertThat(readMessages(restarted, storeIndex)).isNotNull();
    }
  }

  @Test
  @ExpectedToFail(
      value = "The store does not record the index of the last message",
      withExceptions = AssertionError.class)
  void readerBeforeAWriteWithoutMessagesContinues() throws IOException {
    try (TestReplica restarted = new TestReplica(restartDirectory)) {
      assertThat(readMessages(restarted, readerIndex)).isNotNull();
    }
  }

  /** Returns null for a gap, at which the reader's process closes all its subscribers. */
  private static MessageLog.@Nullable Messages readMessages(TestReplica replica, long index) {
    MessageLog log = replica.service.getRequestService().getMessageLog();
    return log.readMessages(index, new byte[0], 1, () -> {});
  }
}
