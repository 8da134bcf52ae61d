package io.rejoindb.simulation.invariant;

import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.Observer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Records which core made each generation durable first, and so opened it. */
public final class Generations implements Observer {
  private final Map<GenerationId, CoreHost> openers = new HashMap<>();

  @Override
  public void onStateDurable(CoreHost core, DurableState state) {
    for (GenerationId id : state.generations()) {
      openers.putIfAbsent(id, core);
    }
  }

  public @Nullable CoreHost findOpener(GenerationId id) {
    return openers.get(id);
  }

  /** Returns the core that opened the generation that {@code seat} names; null if it is vacant. */
  public @Nullable CoreHost findHolder(Seat seat) {
    return seat.vacant() || seat.generation() == null ? null : openers.get(seat.generation().id());
  }
}
