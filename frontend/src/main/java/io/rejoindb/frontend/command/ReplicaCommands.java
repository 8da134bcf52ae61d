package io.rejoindb.frontend.command;

import io.rejoindb.connection.command.LocalCommandTable;
import io.rejoindb.frontend.state.ClientState;
import io.rejoindb.pubsub.SubscriptionCommands;
import java.util.List;
import java.util.stream.Stream;

/** The local commands of a replica. They take precedence over data commands of the same name. */
final class ReplicaCommands {
  static final LocalCommandTable<ClientState> TABLE =
      new LocalCommandTable<>(
          Stream.of(
                  SessionCommands.createCommands(),
                  MessageCommands.createCommands(),
                  SubscriptionCommands.<ClientState>createCommands(),
                  ClusterCommands.createCommands(),
                  ServerCommands.createCommands(),
                  DiagnosticCommands.createCommands())
              .flatMap(List::stream)
              .toList());

  private ReplicaCommands() {}
}
