package io.rejoindb.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.resp.Reply;
import io.rejoindb.testbed.bench.BenchCluster;
import io.rejoindb.testbed.bench.BenchCluster.Operation;
import io.rejoindb.testbed.bench.BenchException;
import io.rejoindb.testbed.history.Outcome;
import io.rejoindb.testbed.load.CommandSender;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Acknowledges writes on members A, B and C only, rolls some of their volumes back, and reads the
 * writes before and after the last intact copy returns. At least three volumes stay intact.
 */
final class RollbackExperiment {
  private static final int KEY_COUNT = 100;
  private static final int WRITER_COUNT = 3;
  private static final byte[] VALUE = "acknowledged".getBytes(UTF_8);

  private final BenchCluster cluster;
  private final CommandSender sender;
  private final List<MemberName> members;

  /** What one read of every acknowledged key returned. */
  record ReadCounts(long presentCount, long missingCount, long refusedCount) {
    @Override
    public String toString() {
      return "%d present, %d LOST, %d refused".formatted(presentCount, missingCount, refusedCount);
    }

    boolean isComplete() {
      return presentCount == KEY_COUNT;
    }
  }

  record Result(ReadCounts withoutIntactCopy, ReadCounts withAllMembers) {}

  RollbackExperiment(BenchCluster cluster, CommandSender sender) {
    this.cluster = cluster;
    this.sender = sender;
    members = cluster.getLayout().getMembers(new GroupId(0));
  }

  /** Runs on a healthy cluster. The first {@code rolledBackCount} members are rolled back. */
  Result run(int rolledBackCount) throws IOException, InterruptedException {
    List<MemberName> writers = members.subList(0, WRITER_COUNT);
    List<MemberName> otherMembers = members.subList(WRITER_COUNT, members.size());
    List<MemberName> rolledBack = writers.subList(0, rolledBackCount);
    for (MemberName member : rolledBack) {
      perform(List.of(member), Operation.PAUSE, Operation.SAVE_VOLUME, Operation.RESUME);
    }
    perform(otherMembers, Operation.KILL);
    if (!sendToAllKeys(true).stream().allMatch(Optional.of(Reply.OK)::equals)) {
      throw new BenchException("A, B and C did not acknowledge every write");
    }
    perform(writers, Operation.KILL);
    perform(rolledBack, Operation.ROLL_BACK_VOLUME, Operation.START);
    perform(otherMembers, Operation.START);
    ReadCounts withoutIntactCopy = readKeys();
    perform(writers.subList(rolledBackCount, WRITER_COUNT), Operation.START);
    return new Result(withoutIntactCopy, readKeys());
  }

  private void perform(List<MemberName> targets, Operation... operations)
      throws IOException, InterruptedException {
    for (Operation operation : operations) {
      for (MemberName member : targets) {
        cluster.perform(operation, member);
      }
    }
  }

  private ReadCounts readKeys() {
    List<Optional<Reply>> replies = sendToAllKeys(false);
    long presentCount = replies.stream().filter(Optional.of(Reply.bulk(VALUE))::equals).count();
    long refusedCount = replies.stream().filter(Optional::isEmpty).count();
    return new ReadCounts(presentCount, KEY_COUNT - presentCount - refusedCount, refusedCount);
  }

  /** Returns each key's reply, or nothing if the sender's retries ended without one. */
  private List<Optional<Reply>> sendToAllKeys(boolean isWrite) {
    List<ReplyFuture> futures =
        IntStream.range(0, KEY_COUNT).mapToObj(index -> sendToKey(index, isWrite)).toList();
    return futures.stream().map(future -> future.reply().join()).toList();
  }

  private ReplyFuture sendToKey(int index, boolean isWrite) {
    byte[][] words = {
      (isWrite ? "SET" : "GET").getBytes(UTF_8), ("key-" + index).getBytes(UTF_8), VALUE
    };
    var future = new ReplyFuture(Arrays.copyOf(words, isWrite ? 3 : 2), new CompletableFuture<>());
    sender.sendCommand(future.command(), isWrite, future);
    return future;
  }

  private record ReplyFuture(byte[][] command, CompletableFuture<Optional<Reply>> reply)
      implements CommandSender.Callback {
    @Override
    public void onReply(Reply value) {
      reply.complete(Optional.of(value));
    }

    @Override
    public void onFailure(Outcome outcome, String reason) {
      reply.complete(Optional.empty());
    }

    /** Each key has one value, so its write is idempotent. */
    @Override
    public byte[][] replaceUnknownWrite() {
      return command;
    }
  }
}
