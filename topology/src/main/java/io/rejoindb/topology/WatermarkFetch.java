package io.rejoindb.topology;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.consensus.port.OutsideWatermarks.Answers;
import io.rejoindb.topology.GossipMessage.WatermarkRequest;
import io.rejoindb.topology.GossipMessage.Watermarks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks all neighbors of this replica's group for its watermarks. It opens its own connections,
 * because after a cold restart no link is up yet.
 */
final class WatermarkFetch {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

  private final Topology topology;
  private final GossipHost host;
  private final BooleanSupplier isStarting;
  private final Consumer<Answers> onFetched;
  private final GroupId group;
  private final List<Neighbors.Position> neighbors;
  private final WatermarkTable answers = new WatermarkTable();
  private final List<GossipLink> links = new ArrayList<>();
  private final Set<MemberName> answeredNames = new HashSet<>();
  private final Set<MemberAddress> pendingTargets = new HashSet<>();
  private final Set<MemberAddress> askedTargets = new HashSet<>();

  private boolean hasTimedOut;
  private boolean isFinished;

  /**
   * Creates an idle fetch.
   *
   * @param isStarting whether running neighbors may not yet have told this process their addresses
   */
  WatermarkFetch(
      Topology topology, GossipHost host, BooleanSupplier isStarting, Consumer<Answers> onFetched) {
    this.topology = topology;
    this.host = host;
    this.isStarting = isStarting;
    this.onFetched = onFetched;
    GroupId ownGroup = topology.getOwnGroup();
    this.group = ownGroup;
    this.neighbors =
        Neighbors.chooseForGroup(topology.getLayout(), ownGroup).stream()
            .filter(neighbor -> !neighbor.group().equals(ownGroup))
            .toList();
  }

  /**
   * Runs {@code onFetched} in a later task, within {@code timeout}. With too few answers, it waits
   * beyond that for as long as the process is starting.
   */
  void start(Duration timeout) {
    host.schedule(
        timeout,
        () -> {
          hasTimedOut = true;
          checkCompletion();
        });
    askNewTargets();
    host.schedule(Duration.ZERO, this::checkCompletion);
    host.schedule(RETRY_INTERVAL, this::retryFailedTargets);
  }

  private void askNewTargets() {
    for (Neighbors.Position neighbor : neighbors) {
      for (MemberAddress target : topology.listSeatCandidates(neighbor)) {
        if (!answeredNames.contains(target.name()) && askedTargets.add(target)) {
          pendingTargets.add(target);
          host.connect(target.name(), target.address(), link -> sendRequest(target, link));
        }
      }
    }
  }

  private void retryFailedTargets() {
    checkCompletion();
    if (!isFinished) {
      if (needsMoreAnswers()) {
        askedTargets.retainAll(pendingTargets);
        askNewTargets();
      }
      host.schedule(RETRY_INTERVAL, this::retryFailedTargets);
    }
  }

  private void sendRequest(MemberAddress target, @Nullable GossipLink link) {
    if (link == null) {
      finishRequest(target);
    } else if (isFinished) {
      link.close();
    } else {
      links.add(link);
      link.addCloseListener(() -> finishRequest(target));
      link.setReceiver((_, message) -> {
        if (message instanceof Watermarks(var watermarks)) {
          answers.raiseAll(watermarks);
          answeredNames.add(target.name());
        }
        link.close();
      });
      link.send(new WatermarkRequest(group));
    }
  }

  private void finishRequest(MemberAddress target) {
    pendingTargets.remove(target);
    if (pendingTargets.isEmpty()) {
      host.schedule(Duration.ZERO, this::checkCompletion);
    }
  }

  /** One neighbor's answer is weak evidence: its volume may be empty, or as old as this one. */
  private boolean needsMoreAnswers() {
    int requiredCount =
        answers.getForGroup(group).isEmpty() ? neighbors.size() : neighbors.size() / 2 + 1;
    return answeredNames.size() < requiredCount && isStarting.getAsBoolean();
  }

  private void checkCompletion() {
    if (isFinished || needsMoreAnswers()) {
      return;
    }
    if (!hasTimedOut) {
      askNewTargets(); // A view may have arrived since the last request.
    }
    if (hasTimedOut || pendingTargets.isEmpty()) {
      isFinished = true;
      links.forEach(GossipLink::close);
      List<Watermark> watermarks =
          answers.getForGroup(group).stream().map(GroupWatermark::watermark).toList();
      boolean hasEvidence = !watermarks.isEmpty() || answeredNames.size() > neighbors.size() / 2;
      onFetched.accept(new Answers(watermarks, hasEvidence ? List.of() : listSilentNeighbors()));
    }
  }

  private List<MemberName> listSilentNeighbors() {
    return neighbors.stream()
        .flatMap(neighbor -> topology.listSeatNames(neighbor).stream())
        .filter(name -> !answeredNames.contains(name))
        .distinct()
        .sorted()
        .toList();
  }
}
