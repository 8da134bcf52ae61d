package io.rejoindb.consensus.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One member's part of a membership.
 *
 * @param generation the generation admitted last; null if the member was never admitted
 * @param vacant whether the seat names no process. A vacant {@code VOTER} is a placeholder.
 * @param lastVoterGeneration for a non-voter, the generation with which the member last voted
 * @param suspended whether this is a silent learner that a recovery may go without, if most voters
 *     have not restarted. Any step makes it an ordinary learner first. From group format 7 on.
 * @param formerAddress the last address before {@code address}. From group format 7 on.
 * @param removable whether a recovery may make this witness absent without its knowledge, so that
 *     it vouches for no member. It holds for one membership. From group format 7 on.
 */
public record Seat(
    MemberName name,
    MemberKind kind,
    Role role,
    @Nullable Generation generation,
    boolean vacant,
    @Nullable GenerationId lastVoterGeneration,
    @Nullable Address address,
    boolean suspended,
    @Nullable Address formerAddress,
    boolean removable) {
  public Seat {
    if (suspended && (role != Role.LEARNER || vacant)) {
      throw new IllegalArgumentException(name + " is suspended, but no learner with a process");
    }
  }

  /** Creates a seat that is not suspended, and has no former address. */
  public Seat(
      MemberName name,
      MemberKind kind,
      Role role,
      @Nullable Generation generation,
      boolean vacant,
      @Nullable GenerationId lastVoterGeneration,
      @Nullable Address address) {
    this(name, kind, role, generation, vacant, lastVoterGeneration, address, false, null, false);
  }

  /** Creates the seat of a member that has never been admitted. */
  public static Seat createAbsent(MemberName name, MemberKind kind) {
    return new Seat(name, kind, Role.ABSENT, null, true, null, null);
  }

  public boolean isVoter() {
    return role == Role.VOTER;
  }

  public boolean isAbsent() {
    return role == Role.ABSENT;
  }

  public boolean isWitness() {
    return kind == MemberKind.WITNESS;
  }

  /** Returns whether this is a data seat to which no process has been admitted under its name. */
  public boolean isUnusedDataSeat() {
    return !isWitness() && generation == null;
  }

  public boolean isPlaceholder() {
    return isVoter() && vacant;
  }

  /** Returns whether a process with exactly this generation occupies the seat. */
  public boolean isHeldBy(GenerationId id) {
    return !vacant && !isAbsent() && generation != null && generation.id().equals(id);
  }

  /** Returns whether the seat's generation is one of {@code generations}. */
  public boolean isListedIn(List<GenerationId> generations) {
    return generation != null && generations.contains(generation.id());
  }

  /**
   * Returns whether a volume that lists {@code generations} matches this seat. Nothing that a
   * learner acknowledged was counted, so the volume of the last voter is as good as the learner's.
   */
  public boolean isMatchedBy(List<GenerationId> generations) {
    return isListedIn(generations) || isLastVoterListedIn(generations);
  }

  /**
   * Returns whether a volume that lists {@code generations} matched this seat until it was corrupt.
   */
  public boolean isDestroyedOn(List<GenerationId> generations) {
    return (generation != null && generations.contains(generation.id().toTombstone()))
        || (lastVoterGeneration != null && generations.contains(lastVoterGeneration.toTombstone()));
  }

  /** Returns whether the generation that votes, or has voted last, is in {@code generations}. */
  public boolean isLastVoterListedIn(List<GenerationId> generations) {
    return isVoter()
        ? isListedIn(generations)
        : lastVoterGeneration != null && generations.contains(lastVoterGeneration);
  }

  /** Returns this seat with the same process in {@code newRole}. */
  public Seat withRole(Role newRole) {
    return new Seat(
        name,
        kind,
        newRole,
        generation,
        vacant,
        getLastVoterGenerationFor(newRole),
        address,
        false,
        formerAddress,
        false);
  }

  /** Returns this learner's seat as a suspended one. */
  public Seat suspend() {
    return new Seat(
        name,
        kind,
        role,
        generation,
        vacant,
        lastVoterGeneration,
        address,
        true,
        formerAddress,
        false);
  }

  Seat withRemovable(boolean isRemovable) {
    return new Seat(
        name,
        kind,
        role,
        generation,
        vacant,
        lastVoterGeneration,
        address,
        suspended,
        formerAddress,
        isRemovable);
  }

  /** Returns this seat naming no process. */
  public Seat vacate() {
    return new Seat(
        name,
        kind,
        role,
        generation,
        true,
        lastVoterGeneration,
        address,
        false,
        formerAddress,
        false);
  }

  /** Returns this seat in {@code newRole}, held by {@code id} under the next generation number. */
  public Seat admit(Role newRole, GenerationId id, Address newAddress) {
    return admit(newRole, id, newAddress, GroupFormat.INITIAL);
  }

  /** Like the other {@code admit}, but records a change of address if {@code format} allows it. */
  public Seat admit(Role newRole, GenerationId id, Address newAddress, GroupFormat format) {
    Generation admitted = new Generation(id, generation == null ? 1 : generation.number() + 1);
    return new Seat(
        name,
        kind,
        newRole,
        admitted,
        false,
        getLastVoterGenerationFor(newRole),
        newAddress,
        false,
        format.isAtLeast(GroupFormat.V7) && !newAddress.equals(address) ? address : formerAddress,
        false);
  }

  private @Nullable GenerationId getLastVoterGenerationFor(Role newRole) {
    if (newRole == Role.VOTER) {
      return null;
    }
    return isVoter() && generation != null ? generation.id() : lastVoterGeneration;
  }

  @Override
  public String toString() {
    return name
        + " "
        + (suspended ? "SUSPENDED" : role)
        + (vacant || generation == null ? " vacant" : " " + generation);
  }
}
