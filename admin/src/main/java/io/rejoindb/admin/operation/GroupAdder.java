package io.rejoindb.admin.operation;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.Poller;
import io.rejoindb.admin.bootstrap.BootstrapFile;
import io.rejoindb.admin.slots.OwnershipSurvey;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.config.AddressFile;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.ConfigCreator;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.GroupBatch;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** {@code add-groups}: extends the configuration, and creates the new groups once. */
public final class GroupAdder {
  private GroupAdder() {}

  /**
   * Writes the files for a cluster of {@code totalCount} groups, unless they exist.
   *
   * @param addressFile gets the addresses of the new processes; null with only a template
   * @param addressAssigner returns the addresses to append for the extended layout
   * @return a client with the extended configuration
   */
  public static AdminClient extendConfig(
      AdminClient client,
      int totalCount,
      @Nullable Path addressFile,
      Function<ClusterLayout, Map<MemberName, Address>> addressAssigner,
      Poller poller)
      throws IOException {
    ClusterConfig config = client.getConfig();
    if (totalCount == config.getLayout().groupCount()) {
      return client;
    }
    ClusterLayout extended = extendLayout(config, totalCount);
    Map<MemberName, Address> addresses = addressAssigner.apply(extended);
    checkAddresses(client.getGateway().readAddresses(), addresses);
    OwnershipSurvey.waitForAllGroups(client, poller).checkLayoutIsCurrent(client);

    GroupBatch batch = extended.getBatches().getLast();
    if (!Files.exists(config.getBootstrapFile(batch))) {
      ConfigCreator.createBootstrapFile(config.getBootstrapFile(batch), config.getClusterId());
    }
    try (BootstrapFile _ = BootstrapFile.open(config, batch)) {
      ClusterConfig updated =
          config.updateLayout(current -> {
            if (!current.equals(config.getLayout())) {
              throw new AdminException(
                  "another command has changed " + config.getGroupChangesFile());
            }
            if (addressFile != null && !addresses.isEmpty()) {
              AddressFile.appendAddresses(addressFile, addresses);
            }
            return extended;
          });
      return new AdminClient(updated, client.getGateway());
    }
  }

  /** Waits for the processes of the latest addition, and completes its groups. Idempotent. */
  public static void createGroups(AdminClient client, Poller poller) {
    ClusterLayout layout = client.getConfig().getLayout();
    GroupBatch batch = layout.getBatches().getLast();
    if (BootstrapFile.findPendingBatch(client.getConfig()).isPresent()) {
      checkGroupsAreNew(client, batch, poller);
      ClusterInitializer.initialize(client, batch, poller);
    } else if (batch.firstId() > 0 && !Files.exists(client.getConfig().getBootstrapFile(batch))) {
      checkGroupsExist(client, batch);
    }
  }

  /** Only the directory in which an addition began shows whether it has finished. */
  private static void checkGroupsExist(AdminClient client, GroupBatch batch) {
    List<GroupId> groups =
        batch.getGroups().stream().filter(client.getConfig().getLayout()::hasGroup).toList();
    for (GroupView view : client.observeGroups(groups)) {
      if (view.getResponders().stream().allMatch(member -> member.report().history() == null)) {
        throw new AdminException(
            "no running member has data of group %s, and only %s can create it; run add-groups with the directory that has that file"
                .formatted(view.group(), client.getConfig().getBootstrapFile(batch).getFileName()));
      }
    }
  }

  /** An unspent bootstrap file may be a copy, and empty volumes may be the wrong ones. */
  private static void checkGroupsAreNew(AdminClient client, GroupBatch batch, Poller poller) {
    List<GroupId> earlierGroups =
        client.getConfig().getLayout().getGroups().stream()
            .filter(group -> group.value() < batch.firstId())
            .toList();
    OwnershipSurvey survey =
        OwnershipSurvey.waitUntil(
            client,
            candidate ->
                candidate.hasCompleteLogsBefore(batch, client.getConfig().getLayout())
                        || candidate.getGroups().containsAll(earlierGroups)
                    ? Optional.empty()
                    : Optional.of("leaders in the existing groups, whose logs list the groups"),
            poller);
    if (survey.namesAnyGroupOf(batch)) {
      throw new AdminException(
          "group %d was created before, as the groups' logs show, so %s is an outdated copy; delete it. If a group has no leader, start its members on their own volumes, and see status"
              .formatted(batch.firstId(), client.getConfig().getBootstrapFile(batch)));
    }
  }

  private static ClusterLayout extendLayout(ClusterConfig config, int totalCount) {
    ClusterLayout layout = config.getLayout();
    int maxCount = ClusterLayout.SLOT_COUNT - layout.changes().removedGroups().size();
    if (totalCount < layout.groupCount() || totalCount > maxCount) {
      throw new ConfigException(
          "--total must be from the present %d to %d, but is %d"
              .formatted(layout.groupCount(), maxCount, totalCount));
    }
    if (BootstrapFile.findPendingBatch(config).isPresent()) {
      throw new AdminException(
          "an earlier addition is incomplete; first run add-groups --total " + layout.groupCount());
    }
    return layout.withAddedGroups(totalCount - layout.groupCount());
  }

  private static void checkAddresses(
      Map<MemberName, Address> existing, Map<MemberName, Address> added) {
    Set<Address> usedAddresses = new HashSet<>(existing.values());
    added.forEach((name, address) -> {
      if (usedAddresses.contains(address)) {
        throw new AdminException(name + " would get " + address + ", which is in use");
      }
    });
    Map<MemberName, Address> all = new LinkedHashMap<>(existing);
    all.putAll(added);
    Optional<String> overlap = AddressFile.findPortOverlap(all);
    if (overlap.isPresent()) {
      throw new AdminException(overlap.get());
    }
  }
}
