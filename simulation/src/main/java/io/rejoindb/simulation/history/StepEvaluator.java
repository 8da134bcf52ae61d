package io.rejoindb.simulation.history;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static java.util.Objects.requireNonNull;

import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespEncoder;
import io.rejoindb.resp.RespVersion;
import io.rejoindb.simulation.host.ProcessClocks;
import io.rejoindb.simulation.kernel.Violation;
import io.rejoindb.simulation.model.ModelExecution;
import io.rejoindb.simulation.model.ModelState;
import io.rejoindb.simulation.model.ReplyPattern;
import java.time.Duration;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs operations in the model. */
final class StepEvaluator {
  /** A leader may use its own clock if that is behind by less than this. */
  private static final long OWN_CLOCK_TOLERANCE_MILLIS = 50;

  private final long tokenWindowMillis;
  private final SlotsHaveOneOwner owners;

  /** The steps in which each token was used for the first time, or again after its window. */
  private final IdentityHashMap<ModelState.TokenUse, Step> firstUses = new IdentityHashMap<>();

  private long clockToleranceMillis = 1;
  private long maxGroupLagMillis;

  StepEvaluator(Duration tokenWindow, SlotsHaveOneOwner owners) {
    this.owners = owners;
    tokenWindowMillis = tokenWindow.toMillis();
  }

  /** Allows for the errors of a leader's clock that it had no means to notice. */
  void tolerateClockError(ProcessClocks clocks) {
    maxGroupLagMillis =
        Math.max(maxGroupLagMillis, Math.ceilDiv(clocks.getGroupLag(), MILLISECOND));
    clockToleranceMillis =
        Math.max(
            clockToleranceMillis, Math.ceilDiv(clocks.getUndetectableError(), MILLISECOND) + 1);
  }

  /** Computes the result of {@code step}, whose parent is the last step of {@code path}. */
  void evaluateStep(CommittedPath path, Step step) {
    ModelState state = owners.enterStep(path, step);
    Step.Execution execution = step.execution;
    if (execution == null) {
      if (step.clockMillis > step.proposalTimeMillis + clockToleranceMillis) {
        throw new Violation(
            "KeysNeverExpireEarly",
            "an entry of " + step.proposalTimeMillis + " logs the time " + step.clockMillis);
      }
      step.setResult(state, ReplyPattern.NULL);
      return;
    }
    Operation operation = execution.operation();
    // EXEC may abort needlessly, so the leader's choice is taken as given.
    if (execution.isSnapshotRead()
        || (!operation.watches.isEmpty() && execution.reply().equals(Reply.NULL_ARRAY))) {
      step.setResult(state, ReplyPattern.NULL);
      return;
    }
    if (!step.servesPartition(operation.keyPartition)) {
      throw Violation.createFor(
          owners,
          operation + " commits in group " + path.group + ", which does not serve its slot");
    }
    if (hasWatchedKeyChanged(path, operation, state)) {
      throw new Violation(
          "WatchedKeysAreUnchanged",
          operation + " commits after a change to a key of " + operation.watches);
    }
    if (operation.content.isCommand("RJ.ONCE")) {
      state = forgetAgedToken(step, state);
    }
    ModelExecution model = createModel(state, step, operation);
    ReplyPattern reply = executeOperation(model, operation);
    step.setResult(model.getState(), reply);
    if (operation.content.isCommand("RJ.ONCE")) {
      firstUses.putIfAbsent(requireNonNull(findTokenUse(model.getState(), operation)), step);
    }
  }

  /**
   * Returns the reply of {@code operation} in {@code state}, or null unless it only reads there.
   */
  @Nullable ReplyPattern evaluateRead(
      CommittedPath path, Step step, ModelState stepState, Operation operation) {
    ModelState state =
        path.hasOtherGroups && operation.content.isCommand("RJ.ONCE")
            ? forgetAgedToken(operation.executions.getLast(), stepState)
            : stepState;
    ModelExecution model = createModel(state, step, operation);
    ReplyPattern reply = executeOperation(model, operation);
    return model.getState().equals(state)
            && step.servesPartition(operation.keyPartition)
            && !hasWatchedKeyChanged(path, operation, state)
        ? reply
        : null;
  }

  private ModelExecution createModel(ModelState state, Step step, Operation operation) {
    long minTimeMillis =
        operation.pipeline.sendTimeMillis()
            - clockToleranceMillis
            - OWN_CLOCK_TOLERANCE_MILLIS
            - maxGroupLagMillis;
    return new ModelExecution(
        state, step.clockMillis, minTimeMillis, !step.ownership.moves().isEmpty());
  }

  /**
   * After the window, a token may or may not be known. Clients that retry so late end their command
   * with a new version, so the leader's reply tells which.
   */
  private ModelState forgetAgedToken(Step step, ModelState state) {
    Operation operation = requireNonNull(step.execution).operation();
    Step firstUse = firstUses.get(findTokenUse(state, operation));
    boolean isForgotten =
        firstUse != null
            && step.proposalTimeMillis - firstUse.proposalTimeMillis + clockToleranceMillis
                >= tokenWindowMillis
            && !Arrays.equals(encodeReply(step), encodeReply(firstUse));
    if (!isForgotten) {
      return state;
    }
    // A group that has owned the slot before may have kept an even older result.
    for (ModelState.TokenUse use :
        state.listTokenUses(operation.keyPartition, getToken(operation))) {
      Step olderUse = firstUses.get(use);
      if (step.ownership.revision() > 0
          && olderUse != null
          && Arrays.equals(encodeReply(step), encodeReply(olderUse))) {
        ModelState restored = state.restoreToken(operation.keyPartition, use);
        firstUses.put(findTokenUse(restored, operation), olderUse);
        return restored;
      }
    }
    return state.forgetToken(operation.keyPartition, getToken(operation));
  }

  private static ModelState.@Nullable TokenUse findTokenUse(ModelState state, Operation operation) {
    return state.findTokenUse(operation.keyPartition, getToken(operation));
  }

  private static String getToken(Operation operation) {
    return operation.content.commands().getFirst().get(2);
  }

  private static byte[] encodeReply(Step step) {
    return RespEncoder.encodeToBytes(requireNonNull(step.execution).reply(), RespVersion.RESP3);
  }

  private static ReplyPattern executeOperation(ModelExecution model, Operation operation) {
    List<List<String>> commands = operation.content.commands();
    return operation.content.isTransaction()
        ? model.executeTransaction(commands)
        : model.executeCommand(commands.getFirst());
  }

  private static boolean hasWatchedKeyChanged(
      CommittedPath path, Operation transaction, ModelState state) {
    for (Operation watch : transaction.watches) {
      Step step = path.findExecution(watch);
      if (step != null
          && path.isOwnStep(step)
          && watch.content.commands().getFirst().stream()
              .skip(1)
              .anyMatch(key -> state.hasChangedSince(step.getState(), key))) {
        return true;
      }
    }
    return false;
  }
}
