package io.rejoindb.consensus.model;

import java.util.List;

/**
 * What identifies an admitted process in a membership.
 *
 * @param admittedAt the latest committed membership that names a generation opened by the process
 * @param openedGenerations the listed generations that this process opened. The others do not
 *     identify it: a clone also lists the generation of the process that it was copied from.
 */
public record AdmissionRecord(LogPosition admittedAt, List<GenerationId> openedGenerations) {
  public AdmissionRecord {
    openedGenerations = List.copyOf(openedGenerations);
  }
}
