package io.rejoindb.frontend.library;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import io.rejoindb.commands.spec.CommandFlag;
import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.connection.library.ClientProfile;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.records.request.Request;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import io.rejoindb.topology.GroupView;
import io.rejoindb.topology.Topology;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the commands without a key that Lettuce may have rerouted from a node that has left its
 * topology. It would take their replies for those of that node's group.
 *
 * <p>It moves them to its default connection, which leads to an arbitrary node, starts with {@code
 * CLUSTER MYID}, and carries no key that the library knows of. But the {@code KEYS} of version 6
 * goes to the owner of its pattern's slot, where it looks like any other. That group asks the
 * leaders of all others whether they have omitted a node, and a slot map has only the omissions
 * that such a leader has just confirmed. So the delay of gossip does not matter.
 */
public final class LettuceReroutes {
  private static final Reply UNKNOWN_GROUP_ERROR =
      Reply.error(
          "ERR Lettuce's default connection names no group, and this command has no key;"
              + " repeat the call, or send the command to a primary's connection");

  private static final Reply REROUTED_KEYS_ERROR =
      Reply.error(
          "ERR Lettuce may have rerouted this KEYS from another group's lost leader;"
              + " use SCAN, or repeat the call in two minutes");

  private final Topology topology;
  private final Function<Set<GroupId>, CompletableFuture<Boolean>> viewFetcher;
  private boolean isDefaultConnection;
  private boolean hasSentKey;

  /** {@code viewFetcher} returns whether the leaders of its groups have supplied their views. */
  public LettuceReroutes(
      Topology topology, Function<Set<GroupId>, CompletableFuture<Boolean>> viewFetcher) {
    this.topology = topology;
    this.viewFetcher = viewFetcher;
  }

  public void recordNodeIdRequest() {
    isDefaultConnection |= !hasSentKey;
  }

  /** Records a data command for {@code slot}, and returns an error if it needs an unknown group. */
  public @Nullable Reply checkCommand(ClientProfile profile, CommandSpec command, int slot) {
    hasSentKey |= slot != Request.NO_SLOT;
    return profile == ClientProfile.LETTUCE
            && isDefaultConnection
            && slot == Request.NO_SLOT
            && !command.hasFlag(CommandFlag.PUBLISHES)
            && !command.hasFlag(CommandFlag.RUNS_SCRIPT)
            && topology.listGroups().size() > 1
        ? UNKNOWN_GROUP_ERROR
        : null;
  }

  /** Returns null unless the command may be a rerouted {@code KEYS}, and else its error, if any. */
  public @Nullable CompletableFuture<Optional<Reply>> checkKeysCommand(
      ClientProfile profile, CommandSpec command, byte[][] arguments) {
    if (profile != ClientProfile.LETTUCE || !command.getName().equals("keys")) {
      return null;
    }
    int patternSlot = HashSlots.computeSlot(arguments[1]);
    Set<GroupId> otherGroups =
        topology.listActiveGroups().stream()
            .filter(group -> !group.equals(topology.getOwnGroup()))
            .collect(toSet());
    if (otherGroups.isEmpty()
        || !(topology.hasOwnedSlot(patternSlot) || topology.acceptsSlot(patternSlot))) {
      return null;
    }
    return viewFetcher
        .apply(otherGroups)
        .thenApply(hasViews ->
            hasViews && !isOtherGroupRerouting()
                ? Optional.empty()
                : Optional.of(REROUTED_KEYS_ERROR));
  }

  /** Returns the groups whose lost leaders a slot map may omit now. */
  public CompletableFuture<Set<GroupId>> confirmOmissions() {
    Map<GroupId, CompletableFuture<Boolean>> fetches =
        topology.listActiveViews().stream()
            .filter(view -> !view.lostLeaders().omittedNames().isEmpty())
            .collect(toMap(GroupView::group, view -> viewFetcher.apply(Set.of(view.group()))));
    return CompletableFuture.allOf(fetches.values().toArray(CompletableFuture<?>[]::new))
        .thenApply(_ ->
            fetches.entrySet().stream()
                .filter(fetch -> fetch.getValue().join())
                .map(Map.Entry::getKey)
                .collect(toSet()));
  }

  private boolean isOtherGroupRerouting() {
    return topology.listActiveViews().stream()
        .anyMatch(view ->
            view.lostLeaders().isRerouting() && !view.group().equals(topology.getOwnGroup()));
  }
}
