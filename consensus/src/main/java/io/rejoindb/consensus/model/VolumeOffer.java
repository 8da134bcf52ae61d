package io.rejoindb.consensus.model;

/**
 * A process's intent to offer a foreign volume to the group of its {@code owner}.
 *
 * @param verified false while the process checks the volume's checksums
 */
public record VolumeOffer(MemberName owner, boolean verified) {}
