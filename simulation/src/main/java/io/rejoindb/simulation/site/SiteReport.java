package io.rejoindb.simulation.site;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;

import io.rejoindb.topology.GossipCodec;
import io.rejoindb.topology.GossipMessage;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The gossip cost of one replica in a site of a given size, as a Markdown table. */
public final class SiteReport {
  private static final double BYTES_PER_KILOBYTE = 1_000;

  /**
   * The number of bytes that are decoded to measure the heap, so that other objects vanish in it.
   */
  private static final int HEAP_SAMPLE_SIZE = 50_000_000;

  private SiteReport() {}

  /**
   * Simulates {@code groupCount} groups, and passes each line to {@code output} when it is known.
   */
  public static void writeReport(int groupCount, Consumer<String> output) {
    output.accept(
        """
        | Groups | Phase | Messages/s | kB/s | kB in all | Links, max | New leaders or owners | Spread, median | max \
        | Settled after | Stale replicas |
        | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |\
        """);
    byte[] encodedViews = runPhases(groupCount, output);
    output.accept(
        String.format(
            Locale.ROOT,
            "%nAll views: %.1f kB encoded, %.0f kB on the heap%n",
            encodedViews.length / BYTES_PER_KILOBYTE,
            measureHeapSize(encodedViews) / BYTES_PER_KILOBYTE));
  }

  /**
   * Returns the encoded views, and not the site, whose garbage would distort a heap measurement.
   */
  private static byte[] runPhases(int groupCount, Consumer<String> output) {
    Site site = new Site(groupCount);
    for (Phase phase : Phase.values()) {
      output.accept(formatRow(groupCount, phase, site.runPhase(phase)));
    }
    output.accept("\nSlots with a wrong owner in one replica's map: " + site.countWrongOwners());
    return GossipCodec.encode(new GossipMessage.Views(site.getViews()));
  }

  private static String formatRow(int groupCount, Phase phase, Site.PhaseResult result) {
    double seconds = (double) phase.duration / SECOND;
    List<Long> spreadTimes = result.spreadTimes();
    return String.format(
        Locale.ROOT,
        "| %d | %s | %.1f | %.2f | %.1f | %d | %d | %s | %s | %s | %d |",
        groupCount,
        phase,
        result.messageCount() / seconds,
        result.byteCount() / BYTES_PER_KILOBYTE / seconds,
        result.byteCount() / BYTES_PER_KILOBYTE,
        result.maxLinkCount(),
        spreadTimes.size(),
        spreadTimes.isEmpty() ? "" : formatTime(spreadTimes.get(spreadTimes.size() / 2)),
        spreadTimes.isEmpty() ? "" : formatTime(spreadTimes.getLast()),
        result.staleReplicaCount() > 0 ? "never" : formatTime(result.settlingTime()),
        result.staleReplicaCount());
  }

  private static String formatTime(long time) {
    return time / MILLISECOND + " ms";
  }

  private static double measureHeapSize(byte[] encodedMessage) {
    long startSize = measureLiveHeap();
    List<GossipMessage> copies =
        Stream.generate(() -> GossipCodec.decode(ByteBuffer.wrap(encodedMessage)))
            .limit(Math.ceilDiv(HEAP_SAMPLE_SIZE, encodedMessage.length))
            .toList();
    try {
      return (double) (measureLiveHeap() - startSize) / copies.size();
    } finally {
      Reference.reachabilityFence(copies);
    }
  }

  private static long measureLiveHeap() {
    MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    return memory.getHeapMemoryUsage().getUsed();
  }
}
