package io.rejoindb.pubsub;

import io.rejoindb.connection.backend.Connection;
import io.rejoindb.connection.session.Exchange;
import org.jspecify.annotations.Nullable;

/** A connection's part in pub/sub. It costs nothing until the connection subscribes. */
public final class Subscriber {
  private final Connection connection;
  private final MessageHub hub;
  private @Nullable Subscriptions subscriptions;

  public Subscriber(Connection connection, MessageHub hub) {
    this.connection = connection;
    this.hub = hub;
  }

  /** See {@link Subscriptions#tryInterpretCommand}. */
  public @Nullable Exchange tryInterpretCommand(byte[][] words) {
    return subscriptions == null ? null : subscriptions.tryInterpretCommand(words);
  }

  /** Ends all subscriptions, for {@code RESET} or because the connection has closed. */
  public void reset() {
    if (subscriptions != null) {
      subscriptions.close();
      subscriptions = null;
    }
  }

  MessageHub getHub() {
    return hub;
  }

  Subscriptions getSubscriptions() {
    if (subscriptions == null) {
      subscriptions = new Subscriptions(connection, hub);
    }
    return subscriptions;
  }
}
