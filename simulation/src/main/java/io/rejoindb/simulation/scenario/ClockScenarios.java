package io.rejoindb.simulation.scenario;

import static io.rejoindb.simulation.kernel.EventLoop.MICROSECOND;
import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.PassObserver;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.kernel.Violation;
import java.util.List;

/** Traces with wrong clocks. */
final class ClockScenarios {
  private static final long HOUR = 3_600 * SECOND;
  private static final long TOLERANCE = 10 * MILLISECOND;

  private ClockScenarios() {}

  /** Three correct clocks always answer, so the agreed time is always accurate. */
  static void leadWithWrongClocks(Script script) {
    script.getGroup().cluster().addObserver(new AgreedTimeIsAccurate());
    for (long skew : new long[] {HOUR, -HOUR}) {
      setSkew(script, "ABW", skew);
      for (String leader : new String[] {"B", "C", "A"}) {
        script.transferLeadership(leader);
        requireTime(script);
        checkReportedSkew(script, "AB", skew);
        checkReportedSkew(script, "CDE", 0);
      }
    }
    setSkew(script, "AB", 0);

    script.listProcesses("A").getFirst().advanceClock(HOUR);
    requireTime(script);

    Runnable resume = script.suspend(script.listProcesses("ABCDW"));
    script.getGroup().environment().loop().runFor(5 * SECOND);
    resume.run();
    requireTime(script);
  }

  /**
   * The time source of all members steps in each direction, and stays wrong through a change of
   * leader, a rolling restart and a restart of all but one.
   */
  static void stepAllClocks(Script script) {
    for (long skew : new long[] {48 * HOUR, -48 * HOUR}) {
      setSkew(script, "ABCDEW", skew);
      checkReportedSkew(script, "ABCDE", skew);
      for (String names : List.of("A", "B", "C", "D", "E", "ABCD")) {
        script.cutPower(names);
        script.restart(names);
        script.listProcesses(names).forEach(process -> process.getClocks().setWallSkew(skew));
        script.requireConvergence();
        requireTime(script);
      }
      setSkew(script, "ABCDEW", 0);
      script.check("the time is exact again", hasExactTime(script));
    }
  }

  /**
   * A pause of every machine that its kernel does not know of looks like a step, which the group
   * follows once it has lasted.
   */
  static void suspendAllMembers(Script script) {
    Runnable resume = script.suspend(script.listProcesses("ABCDEW"));
    script.getGroup().environment().loop().runFor(2 * SECOND);
    resume.run();
    script.getGroup().environment().loop().runFor(15 * SECOND);
    script.check("the step is held", !hasExactTime(script));
    script.require("the step is accepted", () -> hasExactTime(script));
  }

  /** The only steady clock is that of a suspended machine, whose kernel knows for how long. */
  static void suspendOneMemberDuringRestart(Script script) {
    Runnable resume = script.suspend(script.listProcesses("E"));
    script.cutPower("ABCD");
    script.getGroup().environment().loop().runFor(5 * SECOND);
    script.listProcesses("E").getFirst().getClocks().recordSuspension(5 * SECOND);
    resume.run();
    script.restart("ABCD");
    script.requireConvergence();
    script.settle();
    script.check("the time is exact", hasExactTime(script));
  }

  /** The only member that outlasts a restart reports for the recovery, and gets no append. */
  static void silenceOnlySteadyClock(Script script) {
    script.activateLatestFormat();
    setSkew(script, "ABCDEW", HOUR);
    script.cutPower("ABCD");
    MemberName survivor = script.listProcesses("E").getFirst().getMember().name();
    script.dropMessages((_, recipient, message) ->
        message instanceof Message.Append && recipient.name().equals(survivor));
    script.restart("ABCD");
    script.listProcesses("ABCD").forEach(process -> process.getClocks().setWallSkew(HOUR));
    script.getGroup().environment().loop().runFor(5 * SECOND);
    script.requireWrite();
    script.heal();
    script.requireConvergence();
    setSkew(script, "ABCDEW", 0);
    script.check("the time is exact again", hasExactTime(script));
  }

  /** The correction of a long step overshoots, by less than a tenth of that step's duration. */
  static void overshootCorrection(Script script) {
    setSkew(script, "ABCDEW", -HOUR);
    script.getGroup().environment().loop().runFor(40 * SECOND);
    setSkew(script, "ABCDEW", 3 * SECOND);
    script.check("the second step is held", !hasExactTime(script));
    setSkew(script, "ABCDEW", 0);
    script.check("the time is exact again", hasExactTime(script));
  }

  private static boolean hasExactTime(Script script) {
    return script.getGroup().cluster().listServingCores().stream()
        .map(CoreHost::findAgreedTime)
        .anyMatch(time -> time != null && time.isExact());
  }

  /** Only B, whose clock is wrong, can be elected, and the correct clocks are no majority. */
  static void electOnlyHolderWithWrongClock(Script script) {
    setSkew(script, "B", HOUR);
    script.dropEntriesTo("C");
    script.requireWrite();
    script.cutPower("A");
    script.heal();
    script.requireWrite();
    requireTimeDespiteSilentVoter(script);
    setSkew(script, "B", -HOUR);
    script.transferLeadership("C");
    requireTimeDespiteSilentVoter(script);
  }

  /** A new leader whose voters disagree waits for a silent one until the election timeout. */
  private static void requireTimeDespiteSilentVoter(Script script) {
    script.getGroup().environment().loop().runFor(Scenario.SETTINGS.timing().electionTimeout());
    requireTime(script);
  }

  private static void setSkew(Script script, String names, long skew) {
    script.listProcesses(names).forEach(process -> process.getClocks().setWallSkew(skew));
    requireTime(script);
  }

  private static void requireTime(Script script) {
    script.settle();
    script.check(
        "a leader has the agreed time",
        script.getGroup().cluster().listServingCores().stream()
            .anyMatch(core -> core.findAgreedTime() != null));
  }

  private static void checkReportedSkew(Script script, String names, long expectedSkew) {
    for (ReplicaProcess process : script.listProcesses(names)) {
      long skew =
          requireNonNull(requireNonNull(process.getCore()).getStatus().clockSkewMicros())
              * MICROSECOND;
      script.check(
          process + " reports a skew of " + expectedSkew + " ns, not " + skew,
          Math.abs(skew - expectedSkew) <= TOLERANCE);
    }
  }

  private static final class AgreedTimeIsAccurate implements PassObserver {
    @Override
    public void onTimeRead(CoreHost core, AgreedTime time) {
      long correctTime = core.getProcess().getClocks().getCorrectUnixTime();
      if (time.reachedMillis() * MILLISECOND < correctTime - TOLERANCE
          || time.currentMillis() * MILLISECOND > correctTime + TOLERANCE) {
        throw Violation.createFor(
            this, core + " serves with " + time + " at " + correctTime / MILLISECOND);
      }
    }
  }
}
