package io.rejoindb.benchmarks.peer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.rejoindb.benchmarks.jraft.Frame;
import io.rejoindb.benchmarks.peer.RetryingSender.Call;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.load.CommandSender;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** SOFAJRaft with its state in memory: an upper bound for a database built on that library. */
public final class JraftCluster extends PeerCluster {
  private static final int STATUS_TIMEOUT_MILLIS = 1_000;

  private final String serverClassPath;
  private final int applyBatch;
  private final List<JraftConnection> connections;

  /** Starts nothing. */
  public JraftCluster(String serverClassPath, Path directory, int applyBatch, int connectionCount)
      throws IOException {
    super(Path.of(System.getProperty("java.home"), "bin", "java"), directory);
    this.serverClassPath = serverClassPath;
    this.applyBatch = applyBatch;
    List<Address> addresses = MEMBERS.stream().map(this::getAddress).toList();
    connections =
        Stream.generate(() -> new JraftConnection(addresses)).limit(connectionCount).toList();
  }

  @Override
  public CommandSender getSender() {
    return new RetryingSender(this::sendAttempt);
  }

  @Override
  protected List<String> createArguments(MemberName member, Path volume) {
    return List.of(
        "-Xms3g",
        "-Xmx3g",
        "-Xmn2g",
        "-XX:+UseParallelGC",
        "-XX:ParallelGCThreads=4",
        "-XX:+AlwaysPreTouch",
        "-XX:+UseTransparentHugePages",
        // Lets its version of Netty use direct buffers.
        "--add-opens=java.base/java.nio=ALL-UNNAMED",
        "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
        "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
        "--add-opens=java.base/java.lang=ALL-UNNAMED",
        "-Dio.netty.tryReflectionSetAccessible=true",
        "--enable-native-access=ALL-UNNAMED",
        "-Dlogging.path=" + volume + ".logs",
        "-cp",
        serverClassPath,
        "io.rejoindb.benchmarks.jraft.JraftServer",
        Integer.toString(getAddress(member).port()),
        getPeerAddress(member).toString(),
        MEMBERS.stream().map(name -> getPeerAddress(name).toString()).collect(joining(",")),
        volume.toString(),
        Integer.toString(applyBatch));
  }

  @Override
  protected Optional<MemberStatus> queryStatus(MemberName member) {
    Address address = getAddress(member);
    try (var socket = new Socket(address.host(), address.port())) {
      socket.setSoTimeout(STATUS_TIMEOUT_MILLIS);
      socket.setTcpNoDelay(true);
      Frame.create(0, Frame.Type.STATUS).write(new DataOutputStream(socket.getOutputStream()));
      Frame reply = Frame.read(new DataInputStream(socket.getInputStream()));
      String[] fields = new String(reply.value(), UTF_8).split(" ", -1);
      long leaderTerm = Long.parseLong(fields[0]);
      return Optional.of(new MemberStatus(leaderTerm > 0, leaderTerm, Long.parseLong(fields[1])));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private void sendAttempt(Call call) {
    connections.get(ThreadLocalRandom.current().nextInt(connections.size())).sendAttempt(call);
  }
}
