package io.rejoindb.admin.protocol;

import java.util.List;
import java.util.Map;

/**
 * What a process runs with, and the faults that it has detected.
 *
 * @param settings the result of {@link io.rejoindb.config.StartSettings#formatValues}
 */
public record ProcessDiagnostics(
    String version, Map<String, String> settings, List<ProcessFault> faults) {
  public ProcessDiagnostics {
    settings = Map.copyOf(settings);
    // The JSON parser gives null for a kind that a later release has added.
    faults = faults.stream().filter(fault -> fault.kind() != null).toList();
  }
}
