package io.rejoindb.admin.slots;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.Parallel;
import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.admin.protocol.CatalogCopy;
import io.rejoindb.admin.protocol.Json;
import io.rejoindb.admin.status.Observation;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.status.RequestResult;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Gives every group the latest index catalog of any. A recovered group can have an index that was
 * dropped, and a query that involves no other group would use it.
 */
final class CatalogSync {
  private static final int PART_LENGTH = 12 << 10;

  private final AdminClient client;
  private final OwnershipSurvey survey;
  private final Map<GroupId, CatalogCopy> catalogsByGroup = new ConcurrentHashMap<>();

  private CatalogSync(AdminClient client, OwnershipSurvey survey) {
    this.client = client;
    this.survey = survey;
  }

  /** Makes one attempt, and returns why it has failed. It skips leaders of release 0.3.0. */
  static Optional<String> trySyncGroups(AdminClient client, Collection<GroupId> groups) {
    OwnershipSurvey survey = OwnershipSurvey.surveyGroups(client, groups);
    CatalogSync sync = new CatalogSync(client, survey);
    List<GroupId> upgradedGroups =
        survey.getGroups().stream()
            .filter(group -> hasCatalogActions(survey.getLeader(group)))
            .toList();
    return survey
        .describeMissingLeaders()
        .or(() -> findFailure(Parallel.map(upgradedGroups, sync::readCatalog)))
        .or(() -> findFailure(Parallel.map(upgradedGroups, sync::sendLatestCatalog)));
  }

  private static boolean hasCatalogActions(Observation leader) {
    return leader
        .findSupportedFormat()
        .filter(format -> format.isAtLeast(GroupFormat.V7))
        .isPresent();
  }

  private static Optional<String> findFailure(List<Optional<String>> failures) {
    return failures.stream().flatMap(Optional::stream).findFirst();
  }

  private Optional<String> readCatalog(GroupId group) {
    RequestResult result =
        client.send(survey.getLeader(group), group, new AdminAction.ReadCatalog());
    if (!result.accepted()) {
      return describeFailure(group, result);
    }
    catalogsByGroup.put(group, Json.parse(result.detail(), CatalogCopy.class));
    return Optional.empty();
  }

  private Optional<String> sendLatestCatalog(GroupId group) {
    CatalogCopy latest = Collections.max(catalogsByGroup.values(), CatalogCopy.ORDER);
    if (latest.equals(catalogsByGroup.get(group))) {
      return Optional.empty();
    }
    UUID uploadId = UUID.randomUUID();
    String text = latest.encodedText();
    for (int offset = 0; offset < text.length(); offset += PART_LENGTH) {
      int end = Math.min(text.length(), offset + PART_LENGTH);
      RequestResult result =
          client.send(
              survey.getLeader(group),
              group,
              new AdminAction.MergeCatalog(
                  uploadId, offset, text.substring(offset, end), end == text.length()));
      if (!result.accepted()) {
        return describeFailure(group, result);
      }
    }
    return Optional.empty();
  }

  private static Optional<String> describeFailure(GroupId group, RequestResult result) {
    return Optional.of("group %s: %s".formatted(group, result.detail()));
  }
}
