package io.rejoindb.topology;

import io.rejoindb.config.SlotAssignment;
import io.rejoindb.config.SlotClaim;
import io.rejoindb.consensus.model.GroupId;
import java.util.List;

/**
 * The owned and released ranges of {@code group} that a lost group may own too. Every replica
 * stores them, so that a lost group that returns learns of them while {@code group} has no view or
 * an older one.
 *
 * @param version that of the latest view which had {@code claims}
 * @param claims empty once the group has no such range left, which replaces older copies
 */
public record StoredClaims(GroupId group, long version, List<SlotClaim> claims) {
  public StoredClaims {
    claims = List.copyOf(claims);
  }

  /** Returns the claims of {@code view} whose epoch follows the skipping of a lost group. */
  public static StoredClaims ofView(GroupView view) {
    return new StoredClaims(
        view.group(),
        view.version(),
        view.claims().stream()
            .filter(claim -> SlotAssignment.getGeneration(claim.epoch()) > 0)
            .toList());
  }

  List<SlotClaim> listOwnedClaims() {
    return claims.stream().filter(claim -> claim.owner().equals(group)).toList();
  }

  /** Returns the released ranges, each with {@code group} instead of its recipient as the owner. */
  public List<SlotClaim> listReleaseHints() {
    return claims.stream()
        .filter(claim -> !claim.owner().equals(group))
        .map(claim -> new SlotClaim(claim.slots(), group, claim.epoch()))
        .toList();
  }
}
