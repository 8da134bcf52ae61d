package io.rejoindb.acceptance.gateway;

import io.rejoindb.acceptance.fixture.RespConnection;
import io.rejoindb.resp.Reply;
import io.rejoindb.testbed.cluster.ServerProcess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** A connection whose commands are words with spaces between them, and whose replies are text. */
record TextConnection(RespConnection connection) implements AutoCloseable {
  TextConnection(ServerProcess server) throws IOException {
    this(new RespConnection(server.getAddress()));
  }

  String call(String command) throws IOException {
    return sendPipeline(command).getFirst();
  }

  void send(String command) throws IOException {
    connection.send(command.split(" ", -1));
  }

  /** Sends all commands before it reads their replies. */
  List<String> sendPipeline(String... commands) throws IOException {
    for (String command : commands) {
      send(command);
    }
    List<String> replies = new ArrayList<>();
    while (replies.size() < commands.length) {
      replies.add(readReply());
    }
    return replies;
  }

  String readReply() throws IOException {
    return formatReply(connection.readReply());
  }

  /** Returns the keys of a whole {@code SCAN}. */
  List<String> scanKeys(String options) throws IOException {
    List<String> keys = new ArrayList<>();
    String cursor = "0";
    do {
      send("SCAN " + cursor + " " + options);
      List<Reply> page = ((Reply.Array) connection.readReply()).elements();
      cursor = formatReply(page.get(0));
      ((Reply.Array) page.get(1)).elements().forEach(key -> keys.add(formatReply(key)));
    } while (!cursor.equals("0"));
    return keys;
  }

  List<String> listKeys(String pattern) throws IOException {
    return ((Reply.Array) connection.call("KEYS", pattern))
        .elements().stream().map(TextConnection::formatReply).toList();
  }

  private static String formatReply(Reply reply) {
    return switch (reply) {
      case Reply.SimpleString(String text) -> text;
      case Reply.SimpleError(String message) -> message;
      case Reply.Verbatim(String text) -> text;
      case Reply.Int(long value) -> Long.toString(value);
      case Reply.Bulk bulk -> bulk.toText();
      case Reply.Null(boolean isArray) -> isArray ? "nil-array" : "nil";
      case Reply.Array(List<Reply> elements) -> formatElements(elements);
      case Reply.Map(List<Reply> elements) -> "map" + formatElements(elements);
      default -> reply.toString();
    };
  }

  private static String formatElements(List<Reply> elements) {
    return elements.stream().map(TextConnection::formatReply).toList().toString();
  }

  @Override
  public void close() throws IOException {
    connection.close();
  }
}
