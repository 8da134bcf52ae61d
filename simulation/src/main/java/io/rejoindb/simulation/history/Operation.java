package io.rejoindb.simulation.history;

import io.rejoindb.resp.Reply;
import io.rejoindb.simulation.model.ModelState;
import io.rejoindb.simulation.model.ScriptModel;
import io.rejoindb.simulation.serving.GroupLinks;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One command or transaction that a client sends, and what became of it. */
public final class Operation {
  /**
   * What the client sends.
   *
   * @param commands one command, or those between {@code MULTI} and {@code EXEC}
   * @param isWrite whether it is ordered as a write, which {@code WATCH} and every transaction are
   */
  public record Content(List<List<String>> commands, boolean isTransaction, boolean isWrite) {
    public static Content ofCommand(List<String> words, boolean isWrite) {
      return new Content(List.of(words), false, isWrite);
    }

    public boolean isCommand(String name) {
      return !isTransaction && commands.getFirst().getFirst().equalsIgnoreCase(name);
    }
  }

  final Content content;
  final ConnectionHistory connection;
  final ConnectionHistory.Pipeline pipeline;

  /** The index among the operations of its connection. */
  final int index;

  /** The {@code WATCH} operations that guard this transaction. */
  final List<Operation> watches;

  /** The steps in which a leader executed it, committed or not. */
  final List<Step> executions = new ArrayList<>(1);

  /** The step whose state explains the reply of a read. */
  @Nullable Step observedStep;

  @Nullable Reply reply;
  boolean hasBoundVariables;

  /** Is set for a watched transaction that got nil without a committed execution. */
  boolean isAbortedBeforeExecution;

  /** The earliest reached time that any leader has had while the operation was pending. */
  long minReachedMillis = Long.MAX_VALUE;

  /** Empty if no command has a key. */
  final String keyPartition;

  /** Empty if a command has no key. */
  private final String partition;

  Operation(
      Content content,
      ConnectionHistory connection,
      ConnectionHistory.Pipeline pipeline,
      int index,
      List<Operation> watches) {
    this.content = content;
    this.connection = connection;
    this.pipeline = pipeline;
    this.index = index;
    this.watches = watches;
    List<String> partitions =
        content.commands.stream()
            .map(words ->
                words.size() == 1 ? "" : ModelState.getPartition(ScriptModel.getFirstKey(words)))
            .sorted()
            .toList();
    partition = partitions.getFirst();
    keyPartition = partitions.getLast();
  }

  public Content getContent() {
    return content;
  }

  public @Nullable Reply findReply() {
    return reply;
  }

  /** Returns whether the reply is the result of executing the commands. */
  public boolean hasResult() {
    return reply != null && !isRefused() && !getErrorCode().equals("UNKNOWNOUTCOME");
  }

  /** Returns whether the model knows to which writes the versions in the reply belong. */
  public boolean hasBoundVariables() {
    return hasBoundVariables;
  }

  /** Returns whether the reply says that the operation was not applied, and did not fail either. */
  boolean isRefused() {
    return switch (getErrorCode()) {
      case "NOTAPPLIED", "MOVED", "ROLLEDBACK", "EXECABORT" -> true;
      default -> isAbortedBeforeExecution;
    };
  }

  /** Returns false once the reply shows that the operation was not sent to another group. */
  boolean mayBeRedirectedToGroup() {
    return reply == null
        || isAbortedBeforeExecution
        || getErrorCode().equals("EXECABORT")
        || isRedirectedToGroup();
  }

  boolean isRedirectedWrite() {
    return content.isWrite && getErrorCode().equals("MOVED");
  }

  /** Returns whether the reply is a redirection, or what replaces one in a transaction. */
  boolean mayBeRedirected() {
    return getErrorCode().equals("MOVED")
        || isAbortedBeforeExecution
        || getErrorCode().equals("EXECABORT")
        || (reply instanceof Reply.SimpleError error && error.message().contains("since WATCH"));
  }

  boolean isRedirectedToGroup() {
    return reply instanceof Reply.SimpleError error
        && error.message().contains(GroupLinks.OTHER_GROUP_ADDRESS.host());
  }

  /** Returns the first word of the reply, or an empty string unless that is an error. */
  String getErrorCode() {
    return reply instanceof Reply.SimpleError error ? error.code() : "";
  }

  /** Returns whether two operations of one connection must take effect in the order of sending. */
  boolean isOrderedWith(Operation other) {
    return (content.isWrite && other.content.isWrite)
        || partition.isEmpty()
        || other.partition.isEmpty()
        || partition.equals(other.partition);
  }

  /** Shortens the padding of the values in {@code text}. */
  public static String abbreviateValues(@Nullable Object text) {
    return String.valueOf(text)
        .replaceAll("([\\w\\x00]{24})[\\w\\x00]+", "$1...")
        .replaceAll("[^ -~]", "?");
  }

  @Override
  public String toString() {
    return "%s#%d %s%s"
        .formatted(
            connection,
            index,
            content.isTransaction ? "MULTI " : "",
            abbreviateValues(content.commands));
  }
}
