package io.rejoindb.admin.status;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Merges the symptoms that have one cause into one {@link Problem}. */
final class ProblemCollector {
  /** Symptoms with equal keys are one problem. */
  record ProblemKey(Problem.Kind kind, @Nullable String host, String discriminator) {}

  private record Symptoms(String firstReason, Set<MemberName> members, Set<GroupId> groups) {}

  private final Map<ProblemKey, Symptoms> symptomsByKey = new LinkedHashMap<>();

  void addGroupSymptom(ProblemKey key, GroupId group, String reason) {
    getSymptoms(key, reason).groups().add(group);
  }

  void addMemberSymptom(ProblemKey key, GroupId group, MemberName member, String reason) {
    addGroupSymptom(key, group, reason);
    getSymptoms(key, reason).members().add(member);
  }

  /** Orders the problems by kind, and then by the number of their groups. */
  List<Problem> listProblems() {
    return symptomsByKey.entrySet().stream()
        .map(entry -> createProblem(entry.getKey(), entry.getValue()))
        .sorted(
            Comparator.comparing(Problem::kind)
                .thenComparingInt(problem -> -problem.groups().size()))
        .toList();
  }

  private Symptoms getSymptoms(ProblemKey key, String reason) {
    return symptomsByKey.computeIfAbsent(
        key, _ -> new Symptoms(reason, new LinkedHashSet<>(), new LinkedHashSet<>()));
  }

  private static Problem createProblem(ProblemKey key, Symptoms symptoms) {
    return new Problem(
        key.kind(),
        describeSubject(key, symptoms),
        symptoms.firstReason(),
        key.host(),
        List.copyOf(symptoms.members()),
        List.copyOf(symptoms.groups()));
  }

  private static String describeSubject(ProblemKey key, Symptoms symptoms) {
    int groupCount = symptoms.groups().size();
    if (symptoms.members().isEmpty()) {
      return (groupCount == 1 ? "group " : "groups ") + StatusText.formatNames(symptoms.groups());
    }
    return StatusText.formatNames(symptoms.members())
        + (key.host() == null ? "" : " on " + key.host())
        + (groupCount == 1 ? "" : " (" + groupCount + " groups)");
  }
}
