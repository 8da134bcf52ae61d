package io.rejoindb.frontend.routing;

import io.rejoindb.config.AccessRole;
import io.rejoindb.frontend.state.ClientState;
import io.rejoindb.records.routing.ForwardedRequest;
import io.rejoindb.records.routing.ForwardingStream;
import org.jspecify.annotations.Nullable;

/** A client connection as the stream that forwards its requests sees it. */
public final class ForwardingClient implements ForwardingStream.Client {
  private final ClientState client;
  private final Runnable onAbort;

  public ForwardingClient(ClientState client, Runnable onAbort) {
    this.client = client;
    this.onAbort = onAbort;
  }

  public @Nullable ForwardingStream findStream() {
    return client.followsStandby() ? null : client.getContext().handover().findStream(this);
  }

  @Override
  public ForwardedRequest.@Nullable ClientAttributes findAttributes() {
    AccessRole role = client.getSession().findRole();
    return role == null
        ? null
        : new ForwardedRequest.ClientAttributes(
            role,
            client.getSessionCheck().findWatermark(),
            client.getSequence().hasIndependentWrites());
  }

  @Override
  public void abort() {
    onAbort.run();
  }
}
