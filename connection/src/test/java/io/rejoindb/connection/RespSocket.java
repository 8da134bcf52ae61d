package io.rejoindb.connection;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rejoindb.resp.Doubles;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.ReplyDecoder;
import io.rejoindb.resp.RespEncoder;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A blocking client whose commands are words separated by spaces, and whose replies are text. */
public final class RespSocket implements AutoCloseable {
  private final Socket socket;
  private final ReplyDecoder decoder = new ReplyDecoder();
  private final ByteBuf input = Unpooled.buffer(4 << 10);

  public RespSocket(Socket socket, InetSocketAddress address) throws IOException {
    this.socket = socket;
    socket.setSoTimeout(30_000);
    socket.setTcpNoDelay(true);
    socket.connect(address);
  }

  public int getServerPort() {
    return socket.getPort();
  }

  public String call(String command) throws IOException {
    send(command);
    return receive();
  }

  /** Sends {@code commands} as one pipeline, and returns their replies. */
  public List<String> callAll(String... commands) throws IOException {
    send(commands);
    return receive(commands.length);
  }

  public void send(String... commands) throws IOException {
    ByteBuf output = Unpooled.buffer();
    for (String command : commands) {
      RespEncoder.writeRequest(
          output,
          Arrays.stream(command.split(" "))
              .map(word -> word.getBytes(UTF_8))
              .toArray(byte[][]::new));
    }
    output.readBytes(socket.getOutputStream(), output.readableBytes());
  }

  public void sendRaw(String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(UTF_8));
  }

  public void shutdownOutput() throws IOException {
    socket.shutdownOutput();
  }

  public String receive() throws IOException {
    return formatReply(receiveReply());
  }

  public List<String> receive(int replyCount) throws IOException {
    List<String> replies = new ArrayList<>();
    while (replies.size() < replyCount) {
      replies.add(receive());
    }
    return replies;
  }

  public Reply receiveReply() throws IOException {
    Reply reply = decoder.decode(input);
    while (reply == null) {
      if (input.clear().writeBytes(socket.getInputStream(), input.capacity()) < 0) {
        throw new EOFException("the server closed the connection");
      }
      reply = decoder.decode(input);
    }
    return reply;
  }

  /** Waits for the end of the input, and returns what has not been read from the socket before. */
  public String receiveRemainingText() throws IOException {
    return new String(socket.getInputStream().readAllBytes(), UTF_8);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private static String formatReply(Reply reply) {
    return switch (reply) {
      case Reply.SimpleString(String text) -> text;
      case Reply.Verbatim(String text) -> text;
      case Reply.SimpleError(String message) -> "-" + message;
      case Reply.Int(long value) -> Long.toString(value);
      case Reply.Float64(double value) -> Doubles.formatDouble(value);
      case Reply.Bulk bulk -> bulk.toText();
      case Reply.Null _ -> "nil";
      case Reply.Array(var elements) ->
          elements.stream().map(RespSocket::formatReply).toList().toString();
      case Reply.Map(var elements) -> "map" + formatReply(Reply.array(elements));
      default -> reply.toString();
    };
  }
}
