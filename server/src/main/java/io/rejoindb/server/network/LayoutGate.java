package io.rejoindb.server.network;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.MemberAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Withholds the cores of a data member on peer protocol 1, whose handshake has no layout, until its
 * group count is known to be this process's. A replica with another count then gets no quorum, and
 * cannot serve the slots of another group. Runs on the event loop.
 */
final class LayoutGate {
  private static final class PendingLink {
    Frame.CoreList cores;
    boolean isProbing;
    boolean isRejected;
    int attemptCount;

    PendingLink(Frame.CoreList cores) {
      this.cores = cores;
    }
  }

  private final ClusterLayout layout;
  private final Function<MemberAddress, CompletableFuture<Integer>> groupCountProbe;
  private final BiConsumer<Link, Frame.CoreList> onAdmitted;
  private final Consumer<String> problemLog;
  private final Map<Link, PendingLink> pendingLinks = new HashMap<>();

  LayoutGate(
      ClusterLayout layout,
      Function<MemberAddress, CompletableFuture<Integer>> groupCountProbe,
      BiConsumer<Link, Frame.CoreList> onAdmitted,
      Consumer<String> problemLog) {
    this.layout = layout;
    this.groupCountProbe = groupCountProbe;
    this.onAdmitted = onAdmitted;
    this.problemLog = problemLog;
  }

  /** Returns whether it has kept {@code cores}, to pass them on once the layouts agree. */
  boolean tryWithhold(Link link, Frame.CoreList cores) {
    if (link.isLayoutCompared() || layout.isWitness(link.getRemote().name())) {
      return false;
    }
    PendingLink pending = pendingLinks.computeIfAbsent(link, _ -> new PendingLink(cores));
    if (cores.version() > pending.cores.version()) {
      pending.cores = cores;
    }
    probeLink(link, pending);
    return true;
  }

  /** Repeats the probes that have failed, and forgets the links that have closed. */
  void retryProbes() {
    pendingLinks.keySet().removeIf(link -> !link.isConnected());
    Map.copyOf(pendingLinks).forEach(this::probeLink);
  }

  private void probeLink(Link link, PendingLink pending) {
    if (pending.isProbing || pending.isRejected) {
      return;
    }
    pending.isProbing = true;
    var targets = link.getTargets();
    groupCountProbe
        .apply(targets.get(Math.floorMod(pending.attemptCount++, targets.size())))
        .whenComplete((groupCount, failure) -> {
          pending.isProbing = false;
          if (failure == null && link.isConnected()) {
            compareGroupCount(link, pending, groupCount);
          }
        });
  }

  private void compareGroupCount(Link link, PendingLink pending, int groupCount) {
    if (groupCount == layout.initialGroupCount()) {
      pendingLinks.remove(link);
      link.markLayoutCompared();
      onAdmitted.accept(link, pending.cores);
    } else {
      pending.isRejected = true;
      problemLog.accept(
          "ignoring %s, which has groups = %d; this process's cluster.toml has %d"
              .formatted(link.getRemote(), groupCount, layout.initialGroupCount()));
    }
  }
}
