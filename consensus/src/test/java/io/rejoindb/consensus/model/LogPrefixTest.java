package io.rejoindb.consensus.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Compares prefixes of random logs, each of which knows only some of its recoveries. */
class LogPrefixTest {
  private static final int RUN_COUNT = 20_000;

  private final Random random = new Random(1);

  @Test
  void prefixesOfOneLogNeverDiverge() {
    for (int run = 0; run < RUN_COUNT; run++) {
      List<LogPrefix> log = extendLog(List.of(LogPrefix.EMPTY), false);

      assertThat(
              forgetRecoveries(drawPrefix(log, 0))
                  .divergesFrom(forgetRecoveries(drawPrefix(log, 0))))
          .isFalse();
    }
  }

  /** Evidence of a later term is left to the next leader, whose term is later still. */
  @Test
  void aWholeLineageShowsEveryForkInEvidenceOfNoLaterTerm() {
    for (int run = 0; run < RUN_COUNT; run++) {
      List<LogPrefix> common = extendLog(List.of(LogPrefix.EMPTY), false);
      boolean hasOwnRecovery = random.nextBoolean();
      LogPrefix own = drawPrefix(extendLog(common, hasOwnRecovery), common.size());
      LogPrefix evidence = drawPrefix(extendLog(common, !hasOwnRecovery), common.size());

      if (!evidence.position().term().isAfter(own.position().term())) {
        assertThat(own.divergesFrom(evidence.abbreviate())).as("%s, %s", own, evidence).isTrue();
      }
    }
  }

  /** Returns the prefix at each index of a log that continues {@code start}. */
  private List<LogPrefix> extendLog(List<LogPrefix> start, boolean startsWithRecovery) {
    List<LogPrefix> log = new ArrayList<>(start);
    for (int count = random.nextInt(1, 12); count > 0; count--) {
      LogPrefix last = log.getLast();
      boolean isRecovery =
          (startsWithRecovery && log.size() == start.size()) || random.nextInt(5) == 0;
      Term term =
          isRecovery || random.nextInt(5) == 0
              ? last.position().term().next()
              : last.position().term();
      LogPosition position = new LogPosition(term, last.position().index().next());
      log.add(
          new LogPrefix(
              position,
              isRecovery
                  ? last.lineage().append(new RecoveryMark(position, random.nextLong()))
                  : last.lineage()));
    }
    return log;
  }

  private LogPrefix drawPrefix(List<LogPrefix> log, int minIndex) {
    return log.get(random.nextInt(minIndex, log.size()));
  }

  private LogPrefix forgetRecoveries(LogPrefix prefix) {
    return new LogPrefix(
        prefix.position(),
        random.nextInt(4) == 0
            ? Lineage.createUnknown(prefix.position())
            : prefix.lineage().keepLast(random.nextInt(4)));
  }
}
