package io.rejoindb.client;

import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The router of each slot's presumed owner, for one I/O thread. */
final class SlotRouter {
  private final IoContext context;
  private final TopologyLoader topologyLoader;
  private final Supplier<LoadShedder> shedderFactory;
  private final Map<Integer, GroupRouter> routersByGroup = new LinkedHashMap<>();
  private final GroupRouter[] routersBySlot = new GroupRouter[HashSlots.SLOT_COUNT];

  SlotRouter(
      IoContext context, TopologyLoader topologyLoader, Supplier<LoadShedder> shedderFactory) {
    this.context = context;
    this.topologyLoader = topologyLoader;
    this.shedderFactory = shedderFactory;
  }

  Collection<GroupRouter> getRouters() {
    return routersByGroup.values();
  }

  GroupRouter getRouter(int slot) {
    return routersBySlot[slot];
  }

  void route(Call<?> call) {
    GroupRouter named = call.groupId == null ? null : routersByGroup.get(call.groupId);
    (named != null ? named : routersBySlot[call.slot]).route(call);
  }

  void requestTopology() {
    topologyLoader.requestLoad();
  }

  void setTopology(List<GroupLayout> ranges) {
    Set<Integer> groupIds = ranges.stream().map(GroupLayout::groupId).collect(Collectors.toSet());
    ranges.forEach(this::assignRange);
    routersByGroup.forEach((groupId, router) -> {
      if (groupIds.contains(groupId)) {
        router.drainWaitingCalls(this::route);
      } else {
        // Only a listed group can tell the addresses of one without slots, or that it was removed.
        router.drainWaitingCalls(call -> routersBySlot[call.slot].route(call));
      }
    });
  }

  /** Follows an {@code OTHERGROUP} reply to {@code call}. */
  void redirect(Call<?> call, Reply.SimpleError redirect) {
    try {
      assignRange(GroupLayout.parseRedirect(redirect));
    } catch (IllegalArgumentException | IndexOutOfBoundsException malformed) {
      call.fail(new ErrorReplyException(redirect));
      return;
    }
    if (call.getFailedAttemptCount() <= GroupRouter.IMMEDIATE_RETRY_COUNT) {
      route(call);
    } else {
      routersBySlot[call.slot].retryAfterBackoff(call);
    }
  }

  private void assignRange(GroupLayout range) {
    GroupRouter router =
        routersByGroup.computeIfAbsent(
            range.groupId(), id -> new GroupRouter(context, range, this, shedderFactory.get()));
    router.addMembers(range.members());
    Arrays.fill(routersBySlot, range.firstSlot(), range.lastSlot() + 1, router);
  }
}
