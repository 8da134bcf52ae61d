package io.rejoindb.platform.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The directory {@code net} of a zombie process can be opened, but each read of it fails. */
class DirectoriesTest {
  private Process parent;
  private Path unreadable;

  @BeforeEach
  void startZombie() throws IOException {
    parent = new ProcessBuilder("sh", "-c", "exec 3<&0; cat <&3 & echo $!; exec sleep 600").start();
    Path child = Path.of("/proc", parent.inputReader(UTF_8).readLine());
    unreadable = child.resolve("net");
    // Unlike the shell, sleep does not reap its child.
    waitForText(Path.of("/proc/" + parent.pid() + "/comm"), "sleep");
    parent.getOutputStream().close();
    waitForText(child.resolve("status"), "zombie");
  }

  @AfterEach
  void stopParent() {
    parent.destroyForcibly();
  }

  @Test
  void failedReadOfADirectoryIsAnIoException() throws IOException {
    try (LocalDisk disk = LocalDisk.openWithoutLock(unreadable)) {
      List<ThrowingCallable> readers =
          List.of(
              () -> disk.list(Disk.ROOT),
              () -> PrivateFiles.restrictTree(unreadable),
              () -> Directories.isEmpty(unreadable),
              () -> Directories.listTree(unreadable));

      assertThat(readers)
          .allSatisfy(reader -> assertThatThrownBy(reader).isInstanceOf(IOException.class));
    }
  }

  private static void waitForText(Path file, String expected) {
    await().atMost(Duration.ofMinutes(1)).until(() -> Files.readString(file).contains(expected));
  }
}
