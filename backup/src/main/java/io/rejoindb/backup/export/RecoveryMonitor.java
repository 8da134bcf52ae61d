package io.rejoindb.backup.export;

import io.rejoindb.admin.AdminException;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.client.RejoinException;
import io.rejoindb.config.SlotSet;
import io.rejoindb.platform.concurrent.PeriodicTask;
import java.time.Duration;

/**
 * Observes the owners of slots while a tool writes to them. The first and the last observation
 * alone would miss a group that gets a slot, is force-recovered, and gives the slot away.
 */
final class RecoveryMonitor implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private final RejoinClient client;
  private final SlotSet slots;
  private final PeriodicTask task;
  private GroupHistories histories;

  RecoveryMonitor(RejoinClient client, SlotSet slots, GroupHistories histories) {
    this.client = client;
    this.slots = slots;
    this.histories = histories;
    task = PeriodicTask.start("recovery-monitor", INTERVAL, this::tryFetchHistories);
  }

  /** Returns the present histories, with any forced recovery that an observation has shown. */
  synchronized GroupHistories fetchHistories() {
    histories = histories.advanceTo(GroupHistories.fetchHistories(client, slots));
    return histories;
  }

  @Override
  public void close() {
    task.close();
  }

  private void tryFetchHistories() {
    try {
      var _ = fetchHistories();
    } catch (RejoinException | AdminException _) {
      // The writes report an outage that lasts.
    }
  }
}
