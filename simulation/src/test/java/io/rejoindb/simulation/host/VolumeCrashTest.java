package io.rejoindb.simulation.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.LogSummary;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.simulation.disk.SimulatedDisk;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.storage.ImageImport;
import io.rejoindb.storage.Volume;
import io.rejoindb.storage.identity.VolumeOwner;
import io.rejoindb.storage.image.ImageSource;
import io.rejoindb.storage.state.AppliedState;
import io.rejoindb.storage.state.StateStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Crashes a volume at random disk operations, its own recovery included. It must always reopen
 * without corruption, holding either what was acknowledged or that plus the whole interrupted
 * operation.
 */
class VolumeCrashTest {
  private static final VolumeOwner OWNER =
      new VolumeOwner(new ClusterId(new UUID(1, 1)), new GroupId(0), new MemberName("orders-0-0"));
  private static final History HISTORY = History.createInitial(new HistoryId(new UUID(2, 2)));
  private static final StateStore.Factory STORES = new SimulatedStore.Factory();

  /** The expected term, and the log from index 1. */
  private record Contents(long term, List<LogEntry> log) {}

  @Test
  void aVolumeKeepsExactlyWhatItAcknowledged() throws IOException {
    for (long seed = 0; seed < Long.getLong("rejoindb.crashSeedCount", 400); seed++) {
      Run run = new Run(seed);
      for (int crash = 0; crash < 30; crash++) {
        run.device.runUntilFault(run::useVolume);
      }
    }
  }

  private static final class Run {
    private final long seed;
    private final SeededRandom random;
    private final CrashingDevice device;
    private Contents acknowledged = new Contents(0, List.of());
    private Contents interrupted = acknowledged;
    private int appliedCount;

    Run(long seed) {
      this.seed = seed;
      this.random = new SeededRandom(seed);
      this.device = new CrashingDevice(random);
    }

    void useVolume(SimulatedDisk disk) throws IOException {
      Volume volume = Volume.open(disk, OWNER, STORES, CrashingDevice.OPTIONS, random);
      checkContents(volume);
      if (!volume.getLogSummary().hasStore()) {
        installImage(disk, volume);
      }
      while (true) {
        int operation = random.nextInt(40);
        if (operation < 20) {
          appendEntries(disk, volume);
        } else if (operation < 24) {
          DurableState state = volume.getState().withVote(new Term(acknowledged.term + 1), null);
          change(
              disk,
              new Contents(state.term().value(), acknowledged.log),
              () -> volume.saveState(state));
        } else if (operation < 30) {
          int count = random.nextInt(appliedCount, acknowledged.log.size() + 1);
          volume.applyEntries(acknowledged.log.subList(appliedCount, count));
          appliedCount = count;
        } else if (operation < 38) {
          device.runWithFaults(disk, volume::runMaintenance);
        } else if (operation < 39) {
          if (random.nextBoolean()) {
            change(disk, acknowledged, volume.getInstaller()::discardStore);
          }
          installImage(disk, volume);
        } else if (random.drawChance(0.2)) {
          change(
              disk, new Contents(acknowledged.term, List.of()), volume.getRepair()::setDataAside);
          return;
        }
      }
    }

    private void appendEntries(SimulatedDisk disk, Volume volume) throws IOException {
      int size = acknowledged.log.size();
      int keptCount = random.drawChance(0.2) ? random.nextInt(appliedCount, size + 1) : size;
      List<LogEntry> log = extendLog(acknowledged.log.subList(0, keptCount));
      change(
          disk,
          new Contents(acknowledged.term, log),
          () -> volume.appendEntries(log.subList(keptCount, log.size())));
    }

    private void installImage(SimulatedDisk disk, Volume volume) throws IOException {
      List<LogEntry> log = extendLog(List.of());
      int sourceAppliedCount = random.nextInt(log.size() + 1);
      Volume source =
          Volume.open(
              new CrashingDevice(random).mount(), OWNER, STORES, CrashingDevice.OPTIONS, random);
      source.saveState(source.getState().withHistory(HISTORY));
      source.appendEntries(log);
      source.applyEntries(log.subList(0, sourceAppliedCount));
      try (ImageSource image = source.exportImage(true);
          ImageImport staging = volume.getInstaller().beginImport(image)) {
        staging.finish();
      }
      change(disk, new Contents(acknowledged.term, log), volume.getInstaller()::installImage);
      appliedCount = sourceAppliedCount;
    }

    private List<LogEntry> extendLog(List<LogEntry> prefix) {
      List<LogEntry> log = new ArrayList<>(prefix);
      long term =
          (prefix.isEmpty() ? 1 : prefix.getLast().position().term().value()) + random.nextInt(2);
      for (int i = random.nextInt(1, 4); i > 0; i--) {
        byte[] payload =
            WritePayloads.createDirectPayload(
                GroupFormat.INITIAL, random.nextLong(), (int) random.drawLogUniform(8, 3000));
        LogPosition position = new LogPosition(new Term(term), new LogIndex(log.size() + 1L));
        log.add(new DataEntry(position, payload));
        if (random.drawChance(0.2)) {
          log.add(
              new MembershipEntry(
                  new LogPosition(position.term(), position.index().next()),
                  new Membership(List.of())));
        }
      }
      return log;
    }

    private void change(SimulatedDisk disk, Contents expected, DiskAction action)
        throws IOException {
      interrupted = expected;
      device.runWithFaults(disk, action);
      acknowledged = expected;
    }

    private void checkContents(Volume volume) throws IOException {
      assertThat(volume.getCorruptionFoundAtOpen()).as("seed %d", seed).isNull();
      LogSummary summary = volume.getLogSummary();
      List<LogEntry> entries =
          volume.readEntries(summary.base().index().next(), summary.lastIndex(), Integer.MAX_VALUE);
      long term = volume.getState().term().value();
      List<Contents> matching =
          Stream.of(acknowledged, interrupted)
              .filter(expected ->
                  expected.term == term
                      && AppliedState.EMPTY
                          .advance(expected.log)
                          .position()
                          .equals(summary.lastPosition())
                      && expected
                          .log
                          .subList((int) summary.base().index().value(), expected.log.size())
                          .equals(entries))
              .toList();
      assertThat(matching).as("seed %d: term %d, %s", seed, term, summary).isNotEmpty();

      acknowledged = matching.getFirst();
      interrupted = acknowledged;
      appliedCount = (int) summary.appliedIndex().value();
      assertThat(summary.memberships())
          .as("seed %d", seed)
          .filteredOn(entry -> entry.index().isAfter(summary.appliedIndex()))
          .isEqualTo(
              acknowledged.log.stream()
                  .skip(appliedCount)
                  .filter(MembershipEntry.class::isInstance)
                  .toList());
    }
  }
}
