package io.rejoindb.testbed.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFileTest {
  private final Random random = new Random(1);
  private Path file;

  @BeforeEach
  void selectFile(@TempDir Path directory) {
    file = directory.resolve("test.history");
  }

  @Test
  void returnsEveryOperationThatConcurrentThreadsAppended() throws IOException {
    List<Operation> expected = writeRandomHistory(50_000);

    List<Operation> actual = readHistory();

    assertThat(describeSorted(actual)).isEqualTo(describeSorted(expected));
    assertThat(HistoryFile.open(file).sourceId()).isEqualTo(5);
    assertThat(HistoryFile.open(file).writeCount())
        .isEqualTo(expected.stream().filter(operation -> operation.action().isWrite()).count());
  }

  @Test
  void refusesEveryTruncation() throws IOException {
    writeRandomHistory(5);
    byte[] bytes = Files.readAllBytes(file);
    for (int length = 0; length < bytes.length; length++) {
      Files.write(file, Arrays.copyOf(bytes, length));
      assertThatThrownBy(this::readHistory).isInstanceOf(HistoryFormatException.class);
    }
  }

  @Test
  void refusesDamagedBlock() throws IOException {
    writeRandomHistory(5);
    flipBit(HistoryFormat.HEADER_BYTES + HistoryFormat.BLOCK_HEADER_BYTES + 3);
    assertThatThrownBy(this::readHistory).hasMessageContaining("checksum mismatch");
  }

  @Test
  void refusesUnknownVersion() throws IOException {
    writeRandomHistory(5);
    flipBit(10);
    assertThatThrownBy(this::readHistory).hasMessageContaining("format version is 257");
  }

  @Test
  void neverOverwritesFile() throws IOException {
    writeRandomHistory(5);
    assertThatThrownBy(() -> new HistoryWriter(file, 5))
        .isInstanceOf(FileAlreadyExistsException.class);
  }

  private void flipBit(int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[offset] ^= 1;
    Files.write(file, bytes);
  }

  private List<Operation> readHistory() throws IOException {
    List<Operation> operations = new ArrayList<>();
    HistoryFile.open(file).forEachOperation(operations::add);
    return operations;
  }

  private List<Operation> writeRandomHistory(int operationCount) throws IOException {
    List<Operation> operations =
        IntStream.range(0, operationCount).mapToObj(_ -> drawOperation()).toList();
    try (var writer = new HistoryWriter(file, 5)) {
      operations.parallelStream().forEach(writer::append);
    }
    return operations;
  }

  private Operation drawOperation() {
    long invocationNanos = random.nextLong(Long.MAX_VALUE / 2);
    Action action =
        switch (random.nextInt(4)) {
          case 0 -> new Action.Put(drawWriteId());
          case 1 -> new Action.Get(drawWriteId(), random.nextBoolean());
          case 2 ->
              new Action.Transaction(
                  drawWriteId(),
                  random.nextInt(-1, 5),
                  random.nextInt(65536),
                  3,
                  random.nextLong());
          default ->
              new Action.Page(
                  random.nextLong(),
                  random.nextLong(),
                  drawWriteId(),
                  IntStream.range(0, random.nextInt(Action.ROW_COUNT + 1))
                      .mapToLong(_ -> drawWriteId())
                      .toArray(),
                  random.nextBoolean());
        };
    return new Operation(
        random.nextLong(),
        invocationNanos,
        invocationNanos + random.nextInt(1_000_000),
        Outcome.values()[random.nextInt(Outcome.values().length)],
        action);
  }

  private long drawWriteId() {
    return random.nextInt(4) == 0
        ? WriteIds.ABSENT
        : WriteIds.create(
            random.nextBoolean() ? 5 : WriteIds.drawSourceId(random), random.nextInt(3));
  }

  /** Records compare arrays by identity, so operations are compared as text. */
  private static List<String> describeSorted(List<Operation> operations) {
    return operations.stream()
        .map(operation ->
            operation.action() instanceof Action.Page page
                ? operation
                    .toString()
                    .replace(
                        Object.class.cast(page.rowWriteIds()).toString(),
                        Arrays.toString(page.rowWriteIds()))
                : operation.toString())
        .sorted()
        .toList();
  }
}
