package io.rejoindb.simulation.experiment;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;

import io.rejoindb.simulation.host.ExitCause;
import io.rejoindb.simulation.scenario.Script;
import java.util.ArrayList;
import java.util.List;

/** A fault of the fleet model that takes the members {@code names} out of service. */
record Incident(Kind kind, String names) {
  /** The fleet model. The figures are assumptions, not measurements. */
  enum Kind {
    ROLLING_RESTART(365, 1),
    PROCESS_CRASH(12, 1),
    /** Until the machine is back, or the scheduler has started its members elsewhere. */
    MACHINE_OUTAGE(2, 1_800),
    ZONE_OUTAGE(0.5, 3_600),
    ZONE_PARTITION(2, 600);

    /** For each member, or each zone. */
    final double yearlyRate;

    final double meanSeconds;

    Kind(double yearlyRate, double meanSeconds) {
      this.yearlyRate = yearlyRate;
      this.meanSeconds = meanSeconds;
    }
  }

  /**
   * The first witness shares the zone that has one data member; the second has a site to itself.
   */
  private static final List<String> ZONES = List.of("AB", "DE", "CW", "X");

  static List<Incident> listAll(int witnessCount) {
    String names = HealthyGroup.listNames(witnessCount);
    List<Incident> incidents = new ArrayList<>();
    for (Kind kind : Kind.values()) {
      boolean zonal = kind == Kind.ZONE_OUTAGE || kind == Kind.ZONE_PARTITION;
      for (String target : zonal ? ZONES : HealthyGroup.splitNames(names)) {
        String present = target.replaceAll("[^" + names + "]", "");
        if (!present.isEmpty()) {
          incidents.add(new Incident(kind, present));
        }
      }
    }
    return incidents;
  }

  boolean isBrief() {
    return kind == Kind.ROLLING_RESTART || kind == Kind.PROCESS_CRASH;
  }

  boolean overlaps(Incident other) {
    return names.chars().anyMatch(name -> other.names.indexOf(name) >= 0);
  }

  int countDataMembers() {
    return (int) names.chars().filter(name -> HealthyGroup.DATA_NAMES.indexOf(name) >= 0).count();
  }

  void begin(Script script) {
    switch (kind) {
      case ROLLING_RESTART ->
          script.listProcesses(names).forEach(process -> process.stop(100 * MILLISECOND));
      case PROCESS_CRASH ->
          script.listProcesses(names).forEach(process -> process.crash(ExitCause.KILLED));
      case MACHINE_OUTAGE, ZONE_OUTAGE -> script.cutPower(names);
      case ZONE_PARTITION -> script.partition(names);
    }
  }

  void end(Script script) {
    if (kind == Kind.ZONE_PARTITION) {
      script.heal();
    } else {
      script.restart(names);
    }
  }
}
