package io.rejoindb.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.ReplyDecoder;
import io.rejoindb.resp.RespEncoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** A real {@code valkey-server} from the PATH, on a socket file of its own, and a connection. */
final class ValkeyServer implements AutoCloseable {
  private final Process process;
  private final SocketChannel channel;
  private final ReplyDecoder decoder = new ReplyDecoder();

  private ValkeyServer(Process process, Path socketFile) throws IOException {
    this.process = process;
    TestReplica.waitUntil(() -> isReady(socketFile.resolveSibling("log")));
    channel = SocketChannel.open(UnixDomainSocketAddress.of(socketFile));
    execute(TestConnection.splitWords("HELLO 3"));
  }

  /** Starts a server. If there is no Valkey 9, skips the test, or in CI fails it. */
  static ValkeyServer start(Path directory) throws IOException {
    Path socketFile = Files.createDirectories(directory).resolve("socket");
    assumeTrue(
        "true".equals(System.getenv("CI")) || isInstalled(), "valkey-server 9 is not on the PATH");
    Process process =
        new ProcessBuilder("valkey-server", "--port", "0", "--unixsocket", socketFile.toString())
            .directory(directory.toFile())
            .redirectOutput(directory.resolve("log").toFile())
            .start();
    return new ValkeyServer(process, socketFile);
  }

  Reply execute(byte[][] words) throws IOException {
    ByteBuf request = Unpooled.buffer();
    RespEncoder.writeRequest(request, words);
    channel.write(request.nioBuffer());
    while (true) {
      ByteBuffer input = ByteBuffer.allocate(1 << 14);
      assertThat(channel.read(input)).as("bytes read from valkey-server").isPositive();
      Reply reply = decoder.decode(Unpooled.wrappedBuffer(input.flip()));
      if (reply != null) {
        return reply;
      }
    }
  }

  private static boolean isInstalled() {
    try {
      Process probe = new ProcessBuilder("valkey-server", "--version").start();
      return new String(probe.getInputStream().readAllBytes(), UTF_8).contains("v=9.");
    } catch (IOException _) {
      return false;
    }
  }

  private static boolean isReady(Path logFile) {
    try {
      return Files.readString(logFile).contains("Ready to accept connections");
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
    process.destroyForcibly().onExit().join();
  }
}
