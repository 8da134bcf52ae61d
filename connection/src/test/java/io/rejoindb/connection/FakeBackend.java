package io.rejoindb.connection;

import static java.util.Objects.requireNonNullElseGet;

import io.rejoindb.connection.backend.Backend;
import io.rejoindb.connection.backend.Connection;
import io.rejoindb.connection.command.CommandContext;
import io.rejoindb.connection.command.LocalArguments;
import io.rejoindb.connection.command.LocalCommandTable;
import io.rejoindb.connection.command.LocalInterpreter;
import io.rejoindb.connection.session.ClientSession;
import io.rejoindb.connection.session.ConnectionContext;
import io.rejoindb.connection.session.Exchange;
import io.rejoindb.connection.session.RequestExchange;
import io.rejoindb.connection.session.Transaction;
import io.rejoindb.resp.Reply;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/** Has one data command, {@code WRITE}, which the test answers. */
public final class FakeBackend implements Backend, CommandContext, Transaction.Executor<byte[][]> {
  private static final LocalCommandTable<FakeBackend> COMMANDS = new LocalCommandTable<>(List.of());

  final BlockingQueue<Exchange> requests = new LinkedBlockingQueue<>();
  final Connection connection;
  private final Transaction<byte[][]> transaction;
  private final LocalInterpreter<FakeBackend> local = new LocalInterpreter<>(COMMANDS, this);

  private static final class Write extends RequestExchange {
    Write(ReplyMapper mapper) {
      super(mapper);
    }

    @Override
    public boolean isWrite() {
      return true;
    }
  }

  public FakeBackend(Connection connection) {
    this.connection = connection;
    transaction =
        connection == null
            ? null
            : new Transaction<>(connection.getSession().getMemory().requests(), this);
  }

  /** Answers {@code request}. Any thread may call it. */
  void answerRequest(Exchange request, Reply reply) {
    connection.execute(() -> {
      request.setReceivedReply(reply, null);
      connection.advance();
    });
  }

  @Override
  public Exchange interpretCommand(byte[][] arguments) {
    if (new LocalArguments(arguments).getKeyword(0).equals("write")) {
      return transaction.isOpen()
          ? transaction.queueCommand(arguments, computeSize(arguments))
          : new Write(null);
    }
    return requireNonNullElseGet(
        local.tryInterpretCommand(arguments), () -> local.rejectUnknownCommand(arguments));
  }

  @Override
  public void startExchange(Exchange exchange) {
    if (exchange instanceof Write) {
      requests.add(exchange);
    }
  }

  @Override
  public void flush() {}

  @Override
  public boolean isIdle() {
    return requests.isEmpty();
  }

  @Override
  public void cancelRequests() {
    requests.forEach(request -> request.setReply(Reply.error("UNKNOWNOUTCOME cancelled")));
    requests.clear();
  }

  @Override
  public Transaction<byte[][]> getTransaction() {
    return transaction;
  }

  @Override
  public ClientSession getSession() {
    return connection.getSession();
  }

  @Override
  public ConnectionContext getConnectionContext() {
    return connection.getContext();
  }

  @Override
  public boolean isClusterMode() {
    return false;
  }

  @Override
  public boolean isPrimary() {
    return true;
  }

  @Override
  public Exchange createExchange(List<byte[][]> commands, Exchange.ReplyMapper mapper) {
    return commands.isEmpty() ? null : new Write(mapper);
  }

  @Override
  public void unwatchKeys() {}

  @Override
  public long getWatchedBytes() {
    return 0;
  }
}
