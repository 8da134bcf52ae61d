package io.rejoindb.simulation.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shows that each rule of the agreed time is needed, and that its checkers can fail. */
class ClockMutationTest {
  private static final int MAX_SEED_COUNT = 2_000;

  @TempDir Path classDirectory;

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          the median of the answers suffices ~ VoterClocks ~ selectValue(OffsetRange::minMicros, ranges.size() - majority) ~ selectValue(OffsetRange::minMicros, ranges.size() - ranges.size() / 2 - 1)
          a time to live starts at the reached time ~ VoterClocks ~ this::estimateOffset, majority - 1 ~ OffsetRange::minMicros, ranges.size() - majority
          a delayed sample counts as fresh ~ FollowerClock ~ sample.wallMicros() - sample.probeUptimeMicros() ~ sample.wallMicros() - clock.getUptimeMicros()
          a probe from before a stall counts ~ FollowerClock ~ clock.getContinuousSinceMicros() ~ 0
          """)
  void randomFaultsExpireKeysEarly(
      String description, String className, String original, String replacement) throws Exception {
    Patch patch = new Patch(className, original, replacement);

    assertThat(isViolated(patch, MutantRunner.RANDOM_FAULTS, "KeysNeverExpireEarly"))
        .as(description)
        .isTrue();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "the first majority of answers decides, VoterClocks, answerPending = true;, ''",
    "more than a majority must agree, VoterClocks, this.majority = majority;, this.majority = majority + 1;",
  })
  void scenarioHasAnInaccurateTime(
      String description, String className, String original, String replacement) throws Exception {
    Patch patch = new Patch(className, original, replacement);

    assertThat(isViolated(patch, "LEAD_WITH_WRONG_CLOCKS", "AgreedTimeIsAccurate"))
        .as(description)
        .isTrue();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          the leader trusts its own clock ~ ClockQuorum ~ agreedOffsets = offsets; ~ agreedOffsets = new OffsetRange(clock.getOffsetMicros(), clock.getOffsetMicros());
          a minority suffices ~ VoterClocks ~ this.majority = majority; ~ this.majority = majority - 1;
          samples outlive a stall ~ ClockQuorum ~ progress.getClock().reset(); ~ ''
          an agreement never becomes stale ~ ClockAgreement ~ return null; ~ ''
          a suspension goes unnoticed ~ ClockReadings ~ || Math.abs(elapsedWallMicros - toMicros(elapsedNanos)) > MAX_DIVERGENCE_MICROS ~ ''
          """)
  void scenarioExpiresKeysEarly(
      String description, String className, String original, String replacement) throws Exception {
    Patch patch = new Patch(className, original, replacement);

    assertThat(isViolated(patch, "LEAD_WITH_WRONG_CLOCKS", "KeysNeverExpireEarly"))
        .as(description)
        .isTrue();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a step is followed, SteadyClocks, ranges.add(offsets);, ''",
    "restarted voters answer first, ClockQuorum, && !awaitsSteadyClock, ''",
    "a steady clock is set ahead, FollowerClock, offsets.maxMicros() - agreedOffsetMicros, offsets.getDistanceFrom(agreedOffsetMicros)",
    "a new process takes the stepped time, ClockQuorum, 'setSteadyClocks(step.steadyOffsetMicros(), false);', ''",
  })
  void stepExpiresKeysEarly(
      String description, String className, String original, String replacement) throws Exception {
    Patch patch = new Patch(className, original, replacement);
    assertThat(isViolated(patch, "STEP_ALL_CLOCKS", "KeysNeverExpireEarly"))
        .as(description)
        .isTrue();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a step inherits the previous one's hold, ClockQuorum, && isHeld(step), OVERSHOOT_CLOCK_CORRECTION, KeysNeverExpireEarly",
    "a silent member's step is followed, member.DataMember, flags.add(Report.Flag.CLOCK_STEPPED);, SILENCE_ONLY_STEADY_CLOCK, KeysNeverExpireEarly",
    "a steady clock omits a suspension, LocalClock, + suspendedNanos, SUSPEND_ONE_MEMBER_DURING_RESTART, Script",
  })
  void scenarioFailsWithoutItsRule(
      String description, String className, String rule, String scenario, String invariant)
      throws Exception {
    var runner = MutantLoader.loadRunner(List.of(new Patch(className, rule, "")), classDirectory);

    assertThat(SeedSearch.hasMatch(100, seed -> runner.apply(scenario, seed).equals(invariant)))
        .as(description)
        .isTrue();
  }

  private boolean isViolated(Patch patch, String scenario, String invariant) throws Exception {
    // The steady clocks and their flag hide some mutants, but not after a cold restart or beside an
    // earlier
    // release.
    Patch ignoreSteadyClocks = new Patch("SteadyClocks", "ranges.add(offsets);", "");
    Patch omitStepFlag =
        new Patch("member.DataMember", "flags.add(Report.Flag.CLOCK_STEPPED);", "");
    var runner =
        MutantLoader.loadRunner(
            scenario.equals("STEP_ALL_CLOCKS")
                ? List.of(patch, omitStepFlag)
                : List.of(patch, omitStepFlag, ignoreSteadyClocks),
            classDirectory);
    return SeedSearch.hasMatch(
        MAX_SEED_COUNT, seed -> runner.apply(scenario, seed).equals(invariant));
  }
}
