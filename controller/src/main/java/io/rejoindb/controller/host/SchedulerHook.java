package io.rejoindb.controller.host;

import io.rejoindb.admin.HookCommand;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.controller.core.Decision;
import io.rejoindb.controller.core.Inventory;
import java.util.Map;
import java.util.Objects;

/** The three actions of the hook's contract, which docs/controller.md states. */
public record SchedulerHook(HookCommand command) {
  public Inventory listInventory() {
    return Inventory.parse(command.readOutput(Map.of("REJOINDB_ACTION", "list")));
  }

  void startProcess(Decision.Start start) {
    command.run(
        Map.of(
            "REJOINDB_ACTION", "start",
            "REJOINDB_MEMBER", start.name().value(),
            "REJOINDB_KIND", start.kind() == MemberKind.WITNESS ? "witness" : "replica",
            "REJOINDB_HOST", start.host(),
            "REJOINDB_OLD_HOST", Objects.requireNonNullElse(start.oldHost(), "")));
  }

  void retireName(Decision.Retire retire) {
    command.run(
        Map.of(
            "REJOINDB_ACTION", "retire",
            "REJOINDB_MEMBER", retire.name().value(),
            "REJOINDB_OLD_HOST", Objects.requireNonNullElse(retire.oldHost(), "")));
  }
}
