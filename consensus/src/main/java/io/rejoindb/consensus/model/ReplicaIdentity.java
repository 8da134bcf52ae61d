package io.rejoindb.consensus.model;

import org.jspecify.annotations.Nullable;

/**
 * Who a core is. A donor takes the group and name of the volume's owner.
 *
 * @param offeredOwner the owner of a foreign volume that the process is verifying for an offer
 */
public record ReplicaIdentity(
    GroupId group,
    Peer self,
    MemberKind kind,
    VolumeUse volumeUse,
    Address address,
    @Nullable MemberName offeredOwner) {
  public ReplicaIdentity(
      GroupId group, Peer self, MemberKind kind, VolumeUse volumeUse, Address address) {
    this(group, self, kind, volumeUse, address, null);
  }
}
