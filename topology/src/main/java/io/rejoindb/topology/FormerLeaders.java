package io.rejoindb.topology;

import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * The recent leaders that {@code CLUSTER NODES} omits, so that Lettuce reroutes the commands which
 * wait for them. One that still answers is listed: it may lead again, and Lettuce would close its
 * connection with writes in flight. Thread-safe.
 */
public final class FormerLeaders {
  /** By then a former leader has answered every request, so a client may close its connection. */
  private static final Duration OMISSION_START = Duration.ofSeconds(2);

  /** Lettuce reloads the topology at each attempt to reconnect, which is at least every 30 s. */
  private static final Duration OMISSION_END = Duration.ofSeconds(60);

  /** Covers two of the agent's ticks. */
  private static final Duration PROBE_VALIDITY = Duration.ofMillis(2_500);

  /** Bounds the connections of one tick while hundreds of groups restart. */
  private static final int MAX_PROBE_COUNT = 16;

  private final Map<MemberName, Long> replacementNanosByName = new ConcurrentHashMap<>();
  private final Map<MemberName, Long> answerNanosByName = new ConcurrentHashMap<>();
  private volatile long lastRequestNanos = System.nanoTime() - OMISSION_END.toNanos();

  void recordReplacement(MemberName name) {
    replacementNanosByName.put(name, System.nanoTime());
    answerNanosByName.remove(name);
  }

  /** Records a {@code CLUSTER NODES}. A process that gets none probes nothing. */
  public void recordRequest() {
    lastRequestNanos = System.nanoTime();
  }

  /** Returns how long ago another member last replaced {@code name} as a leader, if one has. */
  public Optional<Duration> findTimeSinceLeading(MemberName name) {
    return Optional.ofNullable(replacementNanosByName.get(name)).map(FormerLeaders::computeAge);
  }

  public boolean isOmitted(MemberName name) {
    Long answerNanos = answerNanosByName.get(name);
    return (answerNanos == null || computeAge(answerNanos).compareTo(PROBE_VALIDITY) > 0)
        && findTimeSinceLeading(name)
            .filter(time -> time.compareTo(OMISSION_START) > 0 && time.compareTo(OMISSION_END) < 0)
            .isPresent();
  }

  /** Dials the latest former leaders for which {@code addressFinder} has an address. */
  public void probeLeaders(GossipHost host, Function<MemberName, Optional<Address>> addressFinder) {
    if (computeAge(lastRequestNanos).compareTo(OMISSION_END) >= 0) {
      return;
    }
    List<MemberName> names =
        replacementNanosByName.entrySet().stream()
            .filter(entry -> computeAge(entry.getValue()).compareTo(OMISSION_END) < 0)
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .map(Map.Entry::getKey)
            .limit(MAX_PROBE_COUNT)
            .toList();
    names.forEach(
        name -> addressFinder.apply(name).ifPresent(address -> probeLeader(host, name, address)));
  }

  private void probeLeader(GossipHost host, MemberName name, Address address) {
    host.connect(
        name,
        address,
        link -> {
          if (link == null) {
            answerNanosByName.remove(name);
          } else {
            answerNanosByName.put(name, System.nanoTime());
            link.close();
          }
        });
  }

  private static Duration computeAge(long nanos) {
    return Duration.ofNanos(System.nanoTime() - nanos);
  }
}
