package io.rejoindb.gateway.session;

import io.rejoindb.client.RoutingEngine;
import io.rejoindb.commands.namespace.Namespace;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.commands.syntax.Numbers;
import io.rejoindb.connection.command.InfoReply;
import io.rejoindb.connection.command.LocalArguments;
import io.rejoindb.connection.command.LocalCommand;
import io.rejoindb.connection.command.LocalCommandTable;
import io.rejoindb.connection.command.ServerReplies;
import io.rejoindb.connection.session.Exchange;
import io.rejoindb.pubsub.SubscriptionCommands;
import io.rejoindb.resp.Reply;
import java.time.Instant;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** The commands that a gateway answers itself, beside those of every connection. */
final class GatewayCommands {
  /** Libraries that detect a cluster compare the error with Valkey's. */
  private static final Reply NO_CLUSTER =
      Reply.error("ERR This instance has cluster support disabled");

  static final LocalCommandTable<GatewayBackend> TABLE =
      new LocalCommandTable<>(
          Stream.concat(
                  SubscriptionCommands.<GatewayBackend>createCommands().stream(),
                  Stream.<LocalCommand<GatewayBackend>>of(
                      LocalCommand.create("info", -1, GatewayCommands::executeInfo),
                      LocalCommand.create(
                          "time", 1, (_, _) -> ServerReplies.formatTime(Instant.now())),
                      LocalCommand.create("config|get", -3, GatewayCommands::executeConfigGet),
                      LocalCommand.create(
                          "config|set",
                          -4,
                          (_, arguments) -> ServerReplies.setParameters(arguments)),
                      // A queued local command runs after the transaction's data commands.
                      LocalCommand.create(
                          "select",
                          2,
                          LocalCommand.Kind.NO_TRANSACTION,
                          GatewayCommands::executeSelect),
                      new LocalCommand<GatewayBackend>(
                              "rj.acceptloss",
                              1,
                              LocalCommand.Kind.NO_TRANSACTION,
                              GatewayCommands::executeAcceptLoss)
                          .requireAdministrator(),
                      LocalCommand.create("cluster", -2, (_, _) -> NO_CLUSTER),
                      LocalCommand.create("asking", 1, (_, _) -> NO_CLUSTER),
                      LocalCommand.createNoOp("readonly", 1),
                      LocalCommand.createNoOp("readwrite", 1),
                      LocalCommand.create(
                          "role",
                          1,
                          (_, _) ->
                              Reply.array(Reply.bulk("master"), Reply.integer(0), Reply.array())),
                      // No function can be loaded, so none is left afterwards.
                      LocalCommand.createNoOp("function|flush", -2)))
              .toList());

  private GatewayCommands() {}

  private static Reply executeInfo(GatewayBackend client, LocalArguments arguments) {
    GatewaySettings settings = client.getSettings();
    Namespace namespace = settings.namespace();
    return new InfoReply(client, arguments)
        .addLines(
            "Gateway",
            "namespace:" + (namespace == null ? "" : namespace.getName()),
            "order:" + settings.sequencing().order().name().toLowerCase(Locale.ROOT))
        .toReply();
  }

  private static Reply executeConfigGet(GatewayBackend client, LocalArguments arguments) {
    int databaseCount = client.getSettings().namespace() == null ? 1 : Namespace.DATABASE_COUNT;
    return ServerReplies.getParameters(
        arguments, Map.of("cluster-enabled", "no", "databases", Integer.toString(databaseCount)));
  }

  private static Exchange executeAcceptLoss(GatewayBackend client, LocalArguments arguments) {
    RoutingEngine engine = client.getEngineWithoutProofs();
    return Exchange.ofOrderedReply(() -> new LossAcceptance(engine).start());
  }

  private static Reply executeSelect(GatewayBackend client, LocalArguments arguments) {
    try {
      client.getPlanner().selectDatabase(Numbers.requireLong(arguments.getBytes(1)));
      return Reply.OK;
    } catch (CommandException refusal) {
      return refusal.toReply();
    }
  }
}
