package io.rejoindb.simulation.fault;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;

import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.simulation.network.LinkQuality;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * The character of one seed's faults. Leaving out many of the kinds lets the others combine in
 * depth, which an even mix of all kinds rarely does.
 *
 * @param weightedKinds each enabled kind, as often as its weight
 * @param triggers the decisions of a core that faults are aimed at
 * @param faultCount how many faults are injected at random times; as many again may be aimed
 * @param waitForLeaderProbability the chance that a timed fault first lets the group recover
 * @param maxDuration the longest downtime, pause or partition, apart from long outages
 * @param startsDuringInit whether faults begin before the group exists
 */
public record FaultMix(
    List<FaultKind> weightedKinds,
    Set<ReplicaEvent.Kind> triggers,
    double triggerProbability,
    int faultCount,
    long meanInterval,
    double waitForLeaderProbability,
    long maxDuration,
    DamagePolicy damagePolicy,
    LinkQuality linkQuality,
    boolean startsDuringInit) {
  /** How much damage the scheduler may do. */
  public enum DamagePolicy {
    /** A minority of the data members, with trusted witnesses counted among them. */
    WITHIN_BOUND,
    /** A minority of the data members, and any witnesses. */
    ANY_WITNESSES,
    /** Any. Rules 1 to 3 must hold regardless, and the operator may force a recovery. */
    UNBOUNDED
  }

  /** The decisions after which a membership is on some volumes and not yet committed. */
  private static final Set<ReplicaEvent.Kind> COMMIT_WINDOWS =
      Set.of(
          ReplicaEvent.Kind.RECOVERY_PREPARE_STARTED,
          ReplicaEvent.Kind.RECOVERY_MEMBERSHIP_APPENDED,
          ReplicaEvent.Kind.RECOVERY_USED_PLACEHOLDER,
          ReplicaEvent.Kind.RECOVERY_USED_WITNESS,
          ReplicaEvent.Kind.JOINED_MATCHING,
          ReplicaEvent.Kind.PROMOTED,
          ReplicaEvent.Kind.DEMOTED,
          ReplicaEvent.Kind.SUSPENDED,
          ReplicaEvent.Kind.SUSPENSION_ENDED,
          ReplicaEvent.Kind.MARKED_ABSENT);

  public static FaultMix draw(SeededRandom random) {
    int policyDraw = random.nextInt(10);
    DamagePolicy policy =
        policyDraw == 0
            ? DamagePolicy.UNBOUNDED
            : policyDraw == 1 ? DamagePolicy.ANY_WITNESSES : DamagePolicy.WITHIN_BOUND;
    return draw(random, policy);
  }

  public static FaultMix draw(SeededRandom random, DamagePolicy policy) {
    return new FaultMix(
        drawKinds(random, policy),
        drawTriggers(random),
        random.nextDouble(),
        random.nextInt(8, 33),
        random.drawLogUniform(20 * MILLISECOND, 600 * MILLISECOND),
        random.nextDouble(),
        random.drawLogUniform(100 * MILLISECOND, 3_000 * MILLISECOND),
        policy,
        random.nextBoolean() ? LinkQuality.RELIABLE : drawLinkQuality(random, 0.05),
        random.drawChance(0.15));
  }

  /** Draws faults that keep the group serving most of the time, under changing leaders. */
  public static FaultMix drawLeaderChanges(SeededRandom random) {
    return new FaultMix(
        List.of(
            FaultKind.TRANSFER_LEADERSHIP,
            FaultKind.TRANSFER_LEADERSHIP,
            FaultKind.GRACEFUL_STOP,
            FaultKind.KILL,
            FaultKind.ISOLATE,
            FaultKind.DROP_ENTRIES,
            FaultKind.PAUSE,
            FaultKind.SUSPEND,
            FaultKind.CLOCK_JUMP,
            FaultKind.HUNG_DISK),
        Set.of(),
        0,
        random.nextInt(8, 33),
        random.drawLogUniform(50 * MILLISECOND, 300 * MILLISECOND),
        1,
        random.drawLogUniform(100 * MILLISECOND, 1_500 * MILLISECOND),
        DamagePolicy.WITHIN_BOUND,
        random.nextBoolean() ? LinkQuality.RELIABLE : drawLinkQuality(random, 0.02),
        false);
  }

  static LinkQuality drawLinkQuality(SeededRandom random, double maxProbability) {
    return new LinkQuality(
        random.drawLogUniform(MILLISECOND / 4, 30 * MILLISECOND),
        random.nextDouble(maxProbability),
        random.nextDouble(maxProbability),
        random.nextDouble(maxProbability),
        random.drawLogUniform(20 * MILLISECOND, 3_000 * MILLISECOND));
  }

  private static List<FaultKind> drawKinds(SeededRandom random, DamagePolicy policy) {
    List<FaultKind> kinds = new ArrayList<>(List.of(FaultKind.POWER_CUT, FaultKind.KILL));
    double enabledShare = random.nextDouble(0.15, 0.7);
    for (FaultKind kind : FaultKind.values()) {
      boolean permitted = kind != FaultKind.FORCE_RECOVER || policy == DamagePolicy.UNBOUNDED;
      if (random.drawChance(enabledShare) && permitted) {
        kinds.addAll(Collections.nCopies(kind.getWeight() * random.nextInt(1, 4), kind));
      }
    }
    return kinds;
  }

  private static Set<ReplicaEvent.Kind> drawTriggers(SeededRandom random) {
    Set<ReplicaEvent.Kind> triggers = EnumSet.noneOf(ReplicaEvent.Kind.class);
    for (ReplicaEvent.Kind kind : ReplicaEvent.Kind.values()) {
      if (random.drawChance(COMMIT_WINDOWS.contains(kind) ? 0.4 : 0.1)) {
        triggers.add(kind);
      }
    }
    return triggers;
  }

  @Override
  public String toString() {
    return "%d faults, %d ms apart, up to %d ms long, %s, of %s, aimed at %s, on %s"
        .formatted(
            faultCount,
            meanInterval / MILLISECOND,
            maxDuration / MILLISECOND,
            damagePolicy,
            EnumSet.copyOf(weightedKinds),
            triggers,
            linkQuality);
  }
}
