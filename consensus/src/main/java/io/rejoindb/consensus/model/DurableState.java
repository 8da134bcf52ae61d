package io.rejoindb.consensus.model;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a member persists for one group besides the log. It is always saved whole and atomically.
 *
 * @param history null on an empty volume
 * @param generations the generation ids back to the last one known to be committed, oldest first
 * @param votedFor the candidate or coordinator that has this member's vote in {@code term}
 * @param plan a bootstrap plan whose first entry may not be in the log yet
 * @param witnessRecord null except on a witness
 * @param divergence why the group has stopped; in effect only while {@code history} is the one that
 *     it names
 * @param witnessPosition a position after this log because of which a recovery was refused
 * @param joinPosition the end of the leader's log when this volume took its first history. Copies
 *     inherit it. Zero if the volume got its history otherwise, or before group format 6.
 */
public record DurableState(
    @Nullable History history,
    List<GenerationId> generations,
    Term term,
    @Nullable GenerationId votedFor,
    @Nullable BootstrapPlan plan,
    @Nullable WitnessRecord witnessRecord,
    @Nullable Divergence divergence,
    @Nullable WitnessPosition witnessPosition,
    LogPosition joinPosition) {
  public static final DurableState EMPTY =
      new DurableState(null, List.of(), Term.ZERO, null, null, null, null, null, LogPosition.ZERO);

  /**
   * Bounds the list in a crash loop. Forgetting a generation can only make a volume non-matching.
   */
  public static final int MAX_GENERATION_COUNT = 256;

  /** Distinguishes an original volume that has set its data aside from one that never had any. */
  private static final LogPosition EARLIEST_JOIN_POSITION =
      new LogPosition(Term.ZERO, LogIndex.ZERO.next());

  public DurableState {
    generations = List.copyOf(generations);
  }

  /** Returns whether the latest generation has voted for itself in {@code votedTerm}. */
  public boolean hasOwnVoteIn(Term votedTerm) {
    return term.equals(votedTerm)
        && !generations.isEmpty()
        && generations.getLast().equals(votedFor);
  }

  /** Appends {@code id} to the generation list. */
  public DurableState withNewGeneration(GenerationId id) {
    List<GenerationId> extended = new ArrayList<>(generations);
    extended.add(id);
    if (extended.size() > MAX_GENERATION_COUNT) {
      extended.remove(MAX_GENERATION_COUNT / 2);
    }
    return withGenerations(extended);
  }

  /** Returns the state of a volume whose data was set aside: it matches no membership. */
  public DurableState withoutData() {
    boolean isOriginal = history != null && joinPosition.equals(LogPosition.ZERO);
    return EMPTY
        .withVote(term, votedFor)
        .withJoinPosition(isOriginal ? EARLIEST_JOIN_POSITION : joinPosition);
  }

  /** Like {@link #withoutData}, but still shows whose generations the corrupt data had. */
  public DurableState withoutCorruptData() {
    return withoutData()
        .withGenerations(generations.stream().map(GenerationId::toTombstone).toList());
  }

  public DurableState withGenerations(List<GenerationId> newGenerations) {
    return new DurableState(
        history,
        newGenerations,
        term,
        votedFor,
        plan,
        witnessRecord,
        divergence,
        witnessPosition,
        joinPosition);
  }

  public DurableState withHistory(History newHistory) {
    return new DurableState(
        newHistory,
        generations,
        term,
        votedFor,
        plan,
        witnessRecord,
        divergence,
        witnessPosition,
        joinPosition);
  }

  public DurableState withVote(Term newTerm, @Nullable GenerationId candidate) {
    return new DurableState(
        history,
        generations,
        newTerm,
        candidate,
        plan,
        witnessRecord,
        divergence,
        witnessPosition,
        joinPosition);
  }

  public DurableState withPlan(@Nullable BootstrapPlan newPlan) {
    return new DurableState(
        history,
        generations,
        term,
        votedFor,
        newPlan,
        witnessRecord,
        divergence,
        witnessPosition,
        joinPosition);
  }

  public DurableState withWitnessRecord(WitnessRecord newRecord) {
    return new DurableState(
        history,
        generations,
        term,
        votedFor,
        plan,
        newRecord,
        divergence,
        witnessPosition,
        joinPosition);
  }

  public DurableState withDivergence(Divergence newDivergence) {
    return new DurableState(
        history,
        generations,
        term,
        votedFor,
        plan,
        witnessRecord,
        newDivergence,
        witnessPosition,
        joinPosition);
  }

  public DurableState withJoinPosition(LogPosition position) {
    return new DurableState(
        history,
        generations,
        term,
        votedFor,
        plan,
        witnessRecord,
        divergence,
        witnessPosition,
        position);
  }

  public DurableState withWitnessPosition(@Nullable WitnessPosition newPosition) {
    return new DurableState(
        history,
        generations,
        term,
        votedFor,
        plan,
        witnessRecord,
        divergence,
        newPosition,
        joinPosition);
  }
}
