package io.rejoindb.admin.status;

import io.rejoindb.admin.protocol.ProcessDiagnostics;
import io.rejoindb.admin.protocol.ProcessFault;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Lists the faults that processes report, and the differences in their settings and versions. */
final class DiagnosticsAnalysis {
  private final Map<String, String> expectedSettings;
  private final ProblemCollector problems = new ProblemCollector();
  private final Map<MemberName, String> versionsByName = new HashMap<>();

  private DiagnosticsAnalysis(Map<String, String> expectedSettings) {
    this.expectedSettings = new TreeMap<>(expectedSettings);
  }

  static List<Problem> listProblems(List<GroupView> views, Map<String, String> expectedSettings) {
    DiagnosticsAnalysis analysis = new DiagnosticsAnalysis(expectedSettings);
    views.forEach(view -> view.observations().forEach(found -> analysis.checkProcess(view, found)));
    analysis.checkVersions(views);
    return analysis.problems.listProblems();
  }

  private void checkProcess(GroupView view, Observation observation) {
    if (observation.status() == null) {
      return;
    }
    ProcessDiagnostics diagnostics = observation.status().diagnostics();
    versionsByName.put(observation.name(), diagnostics == null ? "0.2.0" : diagnostics.version());
    if (diagnostics == null) {
      return;
    }
    for (ProcessFault fault : diagnostics.faults()) {
      if (fault.kind() != ProcessFault.Kind.REPEATED_RECOVERY) {
        addFault(view.group(), observation.name(), fault);
      }
    }
    expectedSettings.forEach((key, expected) -> {
      String actual = diagnostics.settings().getOrDefault(key, expected);
      if (!actual.equals(expected)) {
        String reason =
            "It runs with %s = %s, not this file's %s. Distribute the file, and run rolling-restart."
                .formatted(key, actual, expected);
        problems.addMemberSymptom(
            new ProblemCollector.ProblemKey(Problem.Kind.DIFFERENT_SETTING, null, reason),
            view.group(),
            observation.name(),
            reason);
      }
    });
  }

  /** A file is usually distributed to many machines, so each kind of fault is one problem. */
  private void addFault(GroupId group, MemberName name, ProcessFault fault) {
    Problem.Kind kind =
        switch (fault.kind()) {
          case REPEATED_RECOVERY -> Problem.Kind.UNAVAILABLE;
          case FAILED_HANDSHAKE -> Problem.Kind.FAILED_HANDSHAKE;
          case UNUSABLE_BY_CLIENTS -> Problem.Kind.UNUSABLE_BY_CLIENTS;
          case REFUSED_CONNECTIONS -> Problem.Kind.REFUSED_CONNECTIONS;
          case REFUSED_GROWTH -> Problem.Kind.LOW_DISK_SPACE;
          case WAITING_SYNC -> Problem.Kind.WAITING_SYNC;
          case ROLLED_BACK -> Problem.Kind.ROLLED_BACK;
          case FAILED_RELOAD -> Problem.Kind.FAILED_RELOAD;
        };
    problems.addMemberSymptom(
        new ProblemCollector.ProblemKey(kind, null, ""),
        group,
        name,
        "%s reports: %s.".formatted(name, fault.detail()));
  }

  /** Lists the processes that differ from the most common version. */
  private void checkVersions(List<GroupView> views) {
    Map<String, Integer> countsByVersion = new TreeMap<>();
    versionsByName.values().forEach(version -> countsByVersion.merge(version, 1, Integer::sum));
    String common =
        countsByVersion.entrySet().stream()
            .max(Map.Entry.comparingByValue())
            .map(Map.Entry::getKey)
            .orElse("");
    for (GroupView view : views) {
      for (Observation observation : view.observations()) {
        String version = versionsByName.getOrDefault(observation.name(), common);
        if (!version.equals(common)) {
          problems.addMemberSymptom(
              new ProblemCollector.ProblemKey(Problem.Kind.DIFFERENT_VERSION, null, version),
              view.group(),
              observation.name(),
              "It runs version %s, and others run %s. That is normal only during an upgrade."
                  .formatted(version, common));
        }
      }
    }
  }
}
