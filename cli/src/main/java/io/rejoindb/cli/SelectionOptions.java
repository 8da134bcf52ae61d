package io.rejoindb.cli;

import io.rejoindb.cli.transfer.RecordSelection;
import io.rejoindb.consensus.model.GroupId;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** {@code --group} and {@code --prefix}. */
final class SelectionOptions {
  @Option(
      names = "--group",
      paramLabel = "ID",
      description = "Only the records that this group had. Repeatable.")
  List<GroupId> groups = new ArrayList<>();

  @Option(
      names = "--prefix",
      paramLabel = "TEXT",
      description = "Only the keys that start with this text.")
  String prefix = "";

  RecordSelection createSelection() {
    return new RecordSelection(groups.stream().distinct().toList(), prefix);
  }
}
