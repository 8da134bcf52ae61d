package io.rejoindb.simulation.kernel;

/** What all simulated components of one run share. */
public record Environment(EventLoop loop, SeededRandom random, Trace trace, Counters counters) {
  public static Environment create(long seed, Trace.Output output) {
    EventLoop loop = new EventLoop();
    return new Environment(
        loop, new SeededRandom(seed), new Trace(loop, output, ""), new Counters());
  }

  /** Returns the same environment, whose trace puts {@code prefix} before each actor. */
  public Environment withActorPrefix(String prefix) {
    return new Environment(loop, random, trace.withActorPrefix(prefix), counters);
  }
}
