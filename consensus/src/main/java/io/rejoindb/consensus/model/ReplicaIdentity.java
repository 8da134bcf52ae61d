package io.rejoindb.consensus.model;

/** Who a core is. A donor takes the group and name of the volume's owner. */
public record ReplicaIdentity(
    GroupId group, Peer self, MemberKind kind, VolumeUse volumeUse, Address address) {}
