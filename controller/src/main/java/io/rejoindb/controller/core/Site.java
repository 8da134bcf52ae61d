package io.rejoindb.controller.core;

import io.rejoindb.admin.status.GroupView;
import java.util.List;
import java.util.function.Consumer;

/** The controller's only way to the outside. A query that fails does not call its callback. */
public interface Site {
  /** Returns a monotonic time in nanoseconds. */
  long getTime();

  /** Asks every process of every group for its status. */
  void observeGroups(Consumer<List<GroupView>> callback);

  /** Asks the scheduler for an inventory that is no older than this call. */
  void listInventory(Consumer<Inventory> callback);

  /** Logs {@code decisions}, and starts their effects. */
  void executeDecisions(List<Decision> decisions);
}
