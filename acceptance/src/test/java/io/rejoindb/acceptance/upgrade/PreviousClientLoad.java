package io.rejoindb.acceptance.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Increments and reads counters in every group through the Java client of another release. */
final class PreviousClientLoad implements AutoCloseable {
  /** The fewest rounds that {@link #verifyNoFailedRequest} accepts. */
  static final int MIN_ROUND_COUNT = 100;

  private static final String PROGRAM =
      """
      import io.rejoindb.client.*;

      void main(String[] seeds) throws Exception {
        Thread input = Thread.ofPlatform().start(IO::readln);
        long count = 0;
        try (RejoinClient client = RejoinClient.builder().seeds(seeds).build()) {
          while (input.isAlive()) {
            count++;
            for (String key : List.of("a", "b")) {
              long value = client.execute(Commands.increment(key, 1));
              String text = new String(client.execute(Commands.get(key)).orElseThrow());
              if (value != count || Long.parseLong(text) != count) {
                throw new AssertionError(key + " is " + value + " and " + text + ", expected " + count);
              }
            }
            Thread.sleep(5);
          }
        }
        IO.println("rounds: " + count);
      }
      """;

  private final Process process;
  private final Path outputFile;

  PreviousClientLoad(Path launcher, LocalCluster cluster, Path directory) throws IOException {
    Path source = Files.writeString(directory.resolve("Counters.java"), PROGRAM);
    outputFile = directory.resolve("output");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-cp", launcher.resolveSibling("lib") + "/*", source.toString()));
    for (MemberName name : cluster.getLayout().getMembers(new GroupId(0))) {
      command.add(cluster.getProcess(name).getAddress().toString());
    }
    process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
  }

  boolean isRunning() {
    return process.isAlive();
  }

  /** Stops the program, and asserts that no call has failed or returned a wrong value. */
  void verifyNoFailedRequest() throws Exception {
    process.getOutputStream().close();
    assertThat(process.waitFor(1, TimeUnit.MINUTES)).isTrue();
    assertThat(Files.readString(outputFile, UTF_8)).containsPattern("rounds: \\d{3,}");
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }
}
