package io.rejoindb.topology;

import io.rejoindb.consensus.model.MemberName;
import java.util.List;

/**
 * The former leaders of a group that have stopped answering. A client may have queued commands for
 * them, which it reroutes once a slot map omits them.
 *
 * @param isRerouting set from before the first omission until after the last, while a rerouted
 *     command can arrive at another group
 */
public record LostLeaders(boolean isRerouting, List<MemberName> omittedNames) {
  public static final LostLeaders NONE = new LostLeaders(false, List.of());

  public LostLeaders {
    omittedNames = List.copyOf(omittedNames);
  }
}
