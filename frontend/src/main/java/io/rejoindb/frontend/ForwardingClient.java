package io.rejoindb.frontend;

import io.rejoindb.config.AccessRole;
import io.rejoindb.records.routing.ForwardedRequest;
import io.rejoindb.records.routing.ForwardingStream;
import org.jspecify.annotations.Nullable;

/** A client connection as the stream that forwards its requests sees it. */
final class ForwardingClient implements ForwardingStream.Client {
  private final ClientState client;
  private final Runnable onAbort;

  ForwardingClient(ClientState client, Runnable onAbort) {
    this.client = client;
    this.onAbort = onAbort;
  }

  @Nullable ForwardingStream findStream() {
    return client.followsStandby ? null : client.context.handover().findStream(this);
  }

  @Override
  public ForwardedRequest.@Nullable ClientAttributes findAttributes() {
    AccessRole role = client.session.findRole();
    return role == null
        ? null
        : new ForwardedRequest.ClientAttributes(
            role, client.sessionCheck.findWatermark(), client.sequence.hasIndependentWrites());
  }

  @Override
  public void abort() {
    onAbort.run();
  }
}
