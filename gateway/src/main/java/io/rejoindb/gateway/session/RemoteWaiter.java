package io.rejoindb.gateway.session;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.rejoindb.client.RoutingEngine;
import io.rejoindb.commands.spec.BlockingCall;
import io.rejoindb.connection.backend.Waiter;
import io.rejoindb.connection.session.Exchange;
import io.rejoindb.gateway.command.RequestPlanner;
import io.rejoindb.gateway.ordering.ClientRequest;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The waiter of a blocked client. It holds no call in flight, and so delays no other client. */
final class RemoteWaiter implements Waiter {
  private record Registration(String id, int slot, BlockingCall call) {
    byte[][] encodeWait(BlockingCall storedCall, boolean removesWaiter) {
      return storedCall.encodeWait(id.getBytes(US_ASCII), removesWaiter);
    }
  }

  private final RoutingEngine engine;
  private final RequestPlanner planner;
  private final Function<ClientRequest, Exchange> exchangeFactory;
  private final Runnable onWake;
  private @Nullable Registration registration;

  RemoteWaiter(
      RoutingEngine engine,
      RequestPlanner planner,
      Function<ClientRequest, Exchange> exchangeFactory,
      Runnable onWake) {
    this.engine = engine;
    this.planner = planner;
    this.exchangeFactory = exchangeFactory;
    this.onWake = onWake;
  }

  @Override
  public Exchange createCheck(BlockingCall call) {
    BlockingCall storedCall = planner.rewriteCall(call);
    if (registration == null) {
      int slot = storedCall.spec().computeSlot(storedCall.words());
      registration = new Registration(engine.addWaiter(slot, onWake), slot, storedCall);
    }
    return exchangeFactory.apply(
        RequestPlanner.planWait(registration.slot, registration.encodeWait(storedCall, false)));
  }

  @Override
  public void close() {
    if (registration != null) {
      engine.removeWaiter(registration.id);
      // If this fails, the registration expires.
      var _ =
          engine.submit(
              registration.encodeWait(registration.call, true), registration.slot, false, _ -> {});
    }
  }
}
