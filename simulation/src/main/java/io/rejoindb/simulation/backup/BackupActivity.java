package io.rejoindb.simulation.backup;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;

import io.rejoindb.admin.AdminException;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.simulation.host.Cluster;
import io.rejoindb.simulation.host.DiskAction;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.simulation.kernel.Violation;
import io.rejoindb.simulation.serving.GroupLinks;
import io.rejoindb.transfer.ArchiveRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;

/** Archives the groups of a run under faults of its own, and restores them again and again. */
public final class BackupActivity {
  private static final long CATCH_UP_TIMEOUT = 60 * SECOND;
  private static final int FINAL_TIME_COUNT = 20;

  private final BackupSite site;
  private final EventLoop loop;
  private final SeededRandom random;
  private final ClusterLayout layout;
  private final RestoresAreExact restores;
  private final long meanFaultInterval;
  private ArchiverProcess process;
  private Instant startTime = Instant.EPOCH;
  private boolean areFaultsStopped;

  public BackupActivity(Environment environment, GroupLinks links) {
    site = new BackupSite(environment, links);
    loop = environment.loop();
    random = site.random;
    layout = links.getLayout();
    restores = new RestoresAreExact(site);
    meanFaultInterval = random.drawLogUniform(SECOND, 30 * SECOND);
    process = new ArchiverProcess(site, this::restartArchiver);
  }

  /** Observes {@code cluster}, in which no process runs yet. */
  public void addGroup(GroupId group, Cluster cluster) {
    GroupRecord record = new GroupRecord(loop, layout.getInitialSlots(group));
    site.clusters.put(group, cluster);
    site.records.put(group, record);
    cluster.addObserver(record);
  }

  public void start() {
    startTime = site.readTime();
    process.start();
    repeatAction(meanFaultInterval, this::injectFault);
    repeatAction(SECOND, this::checkRestores);
  }

  /** Requires that the archive of the converged groups becomes current, and covers that time. */
  public void finishRun() {
    areFaultsStopped = true;
    site.leaders.stopDelays();
    process.cancelCrash();
    // A state is outdated until the next poll.
    loop.runFor(ArchiveRequest.TIMEOUT.toNanos());
    if (!loop.runUntil(() -> process.isCurrent(), CATCH_UP_TIMEOUT)) {
      throw new Violation("ArchiveBecomesCurrent", "the states are " + process);
    }
    loop.runFor(SECOND);
    Instant time = site.readTime();
    loop.runFor(2 * SECOND);
    try {
      AdminException refusal = restores.checkTime(time);
      if (refusal != null) {
        throw new Violation("CurrentArchiveIsRestored", String.valueOf(refusal.getMessage()));
      }
      for (int count = 0; count < FINAL_TIME_COUNT; count++) {
        var _ = restores.checkTime(drawTime());
      }
      restores.checkLatest();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void repeatAction(long meanInterval, DiskAction action) {
    loop.schedule(
        random.drawExponential(meanInterval),
        () -> {
          if (!areFaultsStopped) {
            try {
              action.run();
            } catch (IOException failure) {
              throw new UncheckedIOException(failure);
            }
            repeatAction(meanInterval, action);
          }
        });
  }

  private void checkRestores() throws IOException {
    var _ = restores.checkTime(drawTime());
    restores.checkLatest();
  }

  private Instant drawTime() {
    long ageMillis = Duration.between(startTime, site.readTime()).toMillis() + 1;
    return site.readTime()
        .minusMillis(
            random.nextBoolean()
                ? random.nextLong(ageMillis)
                : random.drawLogUniform(1, ageMillis));
  }

  private void injectFault() {
    switch (random.nextInt(3)) {
      case 0 -> process.crashSoon();
      case 1 -> site.leaders.cutGroup(random.drawElement(layout.getGroups()), drawOutage());
      default -> process.requestBackup();
    }
  }

  private void restartArchiver() {
    boolean losesPower = random.nextBoolean();
    site.environment
        .trace()
        .recordDecision("archiver", () -> losesPower ? "loses power" : "is killed");
    site.environment
        .counters()
        .increment(losesPower ? BackupPath.ARCHIVER_LOST_POWER : BackupPath.ARCHIVER_KILLED);
    if (losesPower) {
      var _ = site.device.losePower(random);
    }
    process = new ArchiverProcess(site, this::restartArchiver);
    loop.schedule(drawOutage(), process::start);
  }

  private long drawOutage() {
    return random.drawLogUniform(10 * MILLISECOND, 4 * SECOND);
  }
}
