package io.rejoindb.frontend;

import io.rejoindb.connection.session.ConnectionOptions;
import java.time.Duration;

/**
 * The limits of a replica's client port.
 *
 * @param holdTimeout how long requests wait for a leader before they get {@code NOTAPPLIED}
 * @param workerLoopCount the event loops over which connections spread under load; may be 0
 */
public record FrontendOptions(
    Duration holdTimeout, ConnectionOptions connections, int workerLoopCount) {
  static FrontendOptions createDefault() {
    return new FrontendOptions(
        // Jedis sends a request again after 2 s, so a hold must end before that.
        Duration.ofMillis(1_500),
        ConnectionOptions.createDefault(),
        Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8));
  }
}
