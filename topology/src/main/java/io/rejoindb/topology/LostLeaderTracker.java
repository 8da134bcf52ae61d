package io.rejoindb.topology;

import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.MemberName;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Decides the {@link LostLeaders} of a serving leader's views, in ticks of one second. */
final class LostLeaderTracker {
  /** A former leader that is silent for a shorter time may still be answering its clients. */
  private static final int ANNOUNCEMENT_TICK_COUNT = 2;

  /** Lettuce reloads the topology when it tries to reconnect, which is at least every 30 s. */
  private static final int OMISSION_TICK_COUNT = 60;

  /** Lettuce's default timeout. A command that a slot map reroutes is older than that map. */
  private static final int COOLDOWN_TICK_COUNT = 60;

  private static final class FormerLeader {
    int ageTicks;
    int silentTicks;
  }

  private final Map<MemberName, FormerLeader> formerLeaders = new LinkedHashMap<>();
  private int cooldownTicks;

  /** Takes over from {@code view}, which another leader or an earlier term has published. */
  void inheritView(GroupView view) {
    view.lostLeaders().omittedNames().forEach(name -> formerLeaders.put(name, new FormerLeader()));
    formerLeaders.put(view.leader().name(), new FormerLeader());
    cooldownTicks = view.lostLeaders().isRerouting() ? COOLDOWN_TICK_COUNT : 0;
  }

  /** Takes over from a leader whose view is lost, and whose address may no longer be listed. */
  void inheritUnknownView() {
    cooldownTicks = COOLDOWN_TICK_COUNT;
  }

  /** {@code silentNames} is empty unless this process is the serving leader. */
  void runTick(Set<MemberName> silentNames) {
    formerLeaders.values().removeIf(former -> ++former.ageTicks > OMISSION_TICK_COUNT);
    formerLeaders.forEach((name, former) ->
        former.silentTicks = silentNames.contains(name) ? former.silentTicks + 1 : 0);
    cooldownTicks =
        listSilentNames(ANNOUNCEMENT_TICK_COUNT).isEmpty()
            ? Math.max(0, cooldownTicks - 1)
            : COOLDOWN_TICK_COUNT;
  }

  /** A client also reroutes the commands for a former leader whose address is no longer listed. */
  void checkAddresses(List<MemberAddress> publishedMembers, List<MemberAddress> members) {
    if (publishedMembers.stream()
        .anyMatch(
            member -> formerLeaders.containsKey(member.name()) && !members.contains(member))) {
      cooldownTicks = COOLDOWN_TICK_COUNT;
    }
  }

  LostLeaders getLostLeaders() {
    return new LostLeaders(cooldownTicks > 0, listSilentNames(ANNOUNCEMENT_TICK_COUNT + 1));
  }

  private List<MemberName> listSilentNames(int minTickCount) {
    return formerLeaders.entrySet().stream()
        .filter(entry -> entry.getValue().silentTicks >= minTickCount)
        .map(Map.Entry::getKey)
        .toList();
  }
}
