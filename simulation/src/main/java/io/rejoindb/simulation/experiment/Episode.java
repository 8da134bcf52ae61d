package io.rejoindb.simulation.experiment;

import io.rejoindb.simulation.scenario.Script;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * One course of one or two incidents, from a healthy group back to a healthy one.
 *
 * @param yearlyRate how often one group goes through it
 */
record Episode(Category category, double yearlyRate, List<Phase> phases) {
  /** A row of the estimate. */
  enum Category {
    ROLLING_RESTARTS,
    SINGLE_FAULTS,
    CRASH_DURING_OUTAGE,
    OVERLAPPING_OUTAGES,
    POWER_CUTS
  }

  /**
   * An action, and the time until the next.
   *
   * @param downCount how many data members are out of service
   * @param endsBeforeAbsence whether the next action comes before silent members become absent
   */
  record Phase(Consumer<Script> action, double seconds, int downCount, boolean endsBeforeAbsence) {}

  private static final double SECONDS_PER_YEAR = 365 * 86_400;
  private static final double ABSENCE_SECONDS = 300;
  private static final double FINAL_SECONDS = 10;
  private static final double POWER_CUTS_PER_YEAR = 1;
  private static final double MACHINE_LOSS_PROBABILITY = 0.01;

  static List<Episode> listAll(int witnessCount) {
    List<Episode> episodes = new ArrayList<>();
    List<Incident> incidents = Incident.listAll(witnessCount);
    for (Incident first : incidents) {
      addSingle(episodes, first);
      for (Incident second : incidents) {
        if (canCoincide(first, second)) {
          addPair(episodes, first, second, true);
          addPair(episodes, first, second, false);
        }
      }
    }
    addPowerCuts(episodes, HealthyGroup.listNames(witnessCount));
    return episodes;
  }

  /** A rolling restart waits while a group is degraded. Two partitions at once are left out. */
  private static boolean canCoincide(Incident first, Incident second) {
    return !first.isBrief()
        && second.kind() != Incident.Kind.ROLLING_RESTART
        && !first.overlaps(second)
        && !(first.kind() == Incident.Kind.ZONE_PARTITION && second.kind() == first.kind());
  }

  /** Adds one episode for each leader, since consecutive episodes get consecutive seeds. */
  private static void addSingle(List<Episode> episodes, Incident incident) {
    Incident.Kind kind = incident.kind();
    for (int i = 0; i < HealthyGroup.DATA_MEMBER_COUNT; i++) {
      episodes.add(
          new Episode(
              kind == Incident.Kind.ROLLING_RESTART
                  ? Category.ROLLING_RESTARTS
                  : Category.SINGLE_FAULTS,
              kind.yearlyRate / HealthyGroup.DATA_MEMBER_COUNT,
              List.of(
                  new Phase(incident::begin, kind.meanSeconds, incident.countDataMembers(), false),
                  new Phase(incident::end, FINAL_SECONDS, 0, true))));
    }
  }

  /** Durations are exponential, so what is left of the first incident is as long as a whole one. */
  private static void addPair(
      List<Episode> episodes, Incident first, Incident second, boolean early) {
    double firstSeconds = first.kind().meanSeconds;
    double lateShare = Math.exp(-ABSENCE_SECONDS / firstSeconds);
    double pairRate =
        first.kind().yearlyRate
            * second.kind().yearlyRate
            * (firstSeconds / SECONDS_PER_YEAR)
            * (early ? 1 - lateShare : lateShare);
    double jointSeconds = 1 / (1 / firstSeconds + 1 / second.kind().meanSeconds);
    int jointDownCount = first.countDataMembers() + second.countDataMembers();
    for (Incident endsFirst : second.isBrief() ? List.of(second) : List.of(first, second)) {
      Incident endsLast = endsFirst.equals(first) ? second : first;
      episodes.add(
          new Episode(
              second.isBrief() ? Category.CRASH_DURING_OUTAGE : Category.OVERLAPPING_OUTAGES,
              pairRate * jointSeconds / endsFirst.kind().meanSeconds,
              List.of(
                  new Phase(first::begin, ABSENCE_SECONDS, first.countDataMembers(), early),
                  new Phase(second::begin, jointSeconds, jointDownCount, true),
                  new Phase(
                      endsFirst::end,
                      endsLast.kind().meanSeconds,
                      endsLast.countDataMembers(),
                      true),
                  new Phase(endsLast::end, FINAL_SECONDS, 0, true))));
    }
  }

  /** Adds the cuts after which no, one or two machines stay down. The cut itself is not counted. */
  private static void addPowerCuts(List<Episode> episodes, String names) {
    addPowerCut(episodes, names, "");
    for (int i = 0; i < names.length(); i++) {
      addPowerCut(episodes, names, names.substring(i, i + 1));
      for (int j = 0; j < i; j++) {
        addPowerCut(episodes, names, "" + names.charAt(j) + names.charAt(i));
      }
    }
  }

  private static void addPowerCut(List<Episode> episodes, String names, String lostNames) {
    Incident loss = new Incident(Incident.Kind.MACHINE_OUTAGE, lostNames);
    Consumer<Script> cut =
        script -> {
          script.cutPower(names);
          script.restart(lostNames.isEmpty() ? names : names.replaceAll("[" + lostNames + "]", ""));
        };
    episodes.add(
        new Episode(
            Category.POWER_CUTS,
            POWER_CUTS_PER_YEAR
                * Math.pow(MACHINE_LOSS_PROBABILITY, lostNames.length())
                * Math.pow(1 - MACHINE_LOSS_PROBABILITY, names.length() - lostNames.length()),
            List.of(
                new Phase(cut, loss.kind().meanSeconds, loss.countDataMembers(), true),
                new Phase(loss::end, FINAL_SECONDS, 0, true))));
  }
}
