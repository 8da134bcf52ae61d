package io.rejoindb.records.partition;

import io.rejoindb.config.SlotSet;
import java.util.List;

/** The answer to a {@link PartitionRequest}. It reports only what has committed. */
public sealed interface PartitionReply {
  /** There is no answer now. The request may or may not have taken effect. */
  record Unavailable() implements PartitionReply {}

  record Executed(List<RowOperation.Result> results) implements PartitionReply {}

  record Built(SlotSet slots) implements PartitionReply {}
}
