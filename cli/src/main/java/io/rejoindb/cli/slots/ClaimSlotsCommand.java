package io.rejoindb.cli.slots;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.operation.SlotClaims;
import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.cli.options.ClusterOptions;
import io.rejoindb.cli.options.ReportOptions;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.status.RequestResult;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rejoindb claim-slots}. */
@Command(
    name = "claim-slots",
    description = {
      "Let a recovered group serve without hearing from lost groups, or give it orphaned slots.",
      "Orphaned slots are empty afterwards, unless the group still has their rows from a move."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ClaimSlotsCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;
  @Mixin ReportOptions report;

  @Option(names = "--group", required = true, paramLabel = "ID", description = "The group.")
  GroupId group;

  @Option(
      names = "--orphaned-slots",
      paramLabel = "RANGES",
      description = "Slots that verify reports without an owner, for example 0-99,200.")
  SlotSet orphanedSlots = SlotSet.EMPTY;

  @Option(
      names = "--lost-group",
      paramLabel = "ID",
      description =
          "Do not wait for this group. It must never serve again, except after force-recover or a restore. Repeatable.")
  List<GroupId> lostGroups = new ArrayList<>();

  @Option(
      names = "--resolve-disputes",
      description =
          "For slots that another group owns too: DELETE this group's copy, or keep it if the other is a --lost-group. Also deletes the retained rows that status reports.")
  boolean resolveDisputes;

  @Option(
      names = "--slots",
      paramLabel = "RANGES",
      description =
          "With --resolve-disputes: delete only rows of these slots. Required if the group serves some of its copies, or has several disputes.")
  @Nullable SlotSet slots;

  @Override
  public Integer call() {
    if (resolveDisputes && !orphanedSlots.isEmpty()) {
      throw new ConfigException("--resolve-disputes cannot be combined with --orphaned-slots");
    }
    if (slots != null && !resolveDisputes) {
      throw new ConfigException("--slots requires --resolve-disputes");
    }
    AdminClient client = cluster.openClient();
    ClusterOptions.checkGroups(client, List.of(group));
    // A leader with an outdated group-changes file still waits for a removed group.
    ClusterOptions.checkGroups(
        client,
        "--lost-group",
        lostGroups.stream()
            .filter(lost -> !client.getConfig().getLayout().isRemoved(lost))
            .toList());
    RequestResult result =
        resolveDisputes
            ? SlotClaims.sendResolution(
                client, group, new AdminAction.ResolveDisputes(lostGroups, slots))
            : SlotClaims.sendClaim(
                client, group, new AdminAction.ClaimSlots(orphanedSlots, lostGroups));
    if (!result.accepted()) {
      throw new AdminException(result.detail());
    }
    report.printReport(result, result.detail());
    return 0;
  }
}
