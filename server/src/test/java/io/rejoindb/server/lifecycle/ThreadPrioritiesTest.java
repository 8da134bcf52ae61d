package io.rejoindb.server.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ThreadPrioritiesTest {
  private static final Path OWN_TASK = Path.of("/proc/thread-self");

  @Test
  void lowersOnlyTheBackgroundThreads() throws Throwable {
    int ownNiceValue = ThreadPriorities.readStatus(OWN_TASK).niceValue();

    ThreadPriorities.lowerPriorities();

    try (Stream<Path> tasks = Files.list(Path.of("/proc/self/task"))) {
      assertThat(tasks.map(ThreadPriorities::readStatus))
          .contains(
              new ThreadPriorities.ThreadStatus("C2 CompilerThre", Math.max(10, ownNiceValue)),
              new ThreadPriorities.ThreadStatus("C1 CompilerThre", ownNiceValue));
    }
    assertThat(ThreadPriorities.readStatus(OWN_TASK).niceValue()).isEqualTo(ownNiceValue);
  }
}
