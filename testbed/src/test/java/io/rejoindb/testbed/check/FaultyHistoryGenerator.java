package io.rejoindb.testbed.check;

import io.rejoindb.testbed.check.ReferenceChecker.State;
import io.rejoindb.testbed.history.Action;
import io.rejoindb.testbed.history.Operation;
import io.rejoindb.testbed.history.Outcome;
import io.rejoindb.testbed.history.WriteIds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Records short concurrent histories of one key against a store that sometimes misbehaves. */
final class FaultyHistoryGenerator {
  static final int SOURCE_ID = 1;
  private static final int ROW_COUNT = 3;

  private final Random random;
  private final boolean isRegister;
  private final boolean readsRows;
  private final boolean hasUnknownOutcomes;
  private final List<State> pastStates = new ArrayList<>(List.of(State.EMPTY));
  private State state = State.EMPTY;

  FaultyHistoryGenerator(
      long seed, boolean isRegister, boolean readsRows, boolean hasUnknownOutcomes) {
    random = new Random(seed);
    this.isRegister = isRegister;
    this.readsRows = readsRows;
    this.hasUnknownOutcomes = hasUnknownOutcomes;
  }

  List<Operation> generateHistory() {
    List<Operation> history = new ArrayList<>();
    int operationCount = random.nextInt(2, 10);
    for (int time = 0; time < operationCount; time++) {
      if (drawFault()) {
        state = drawPastState();
      }
      history.add(random.nextBoolean() ? executeWrite(time) : executeRead(time));
    }
    Collections.shuffle(history, random);
    return history;
  }

  private Operation executeWrite(int time) {
    long writeId = WriteIds.create(SOURCE_ID, time);
    long expectedRevision =
        random.nextBoolean() ? Action.UNCONDITIONAL : drawPastState().revision();
    int putRows = random.nextInt(1 << ROW_COUNT);
    int deletedRows = random.nextInt(1 << ROW_COUNT) & ~putRows;
    Action action =
        isRegister
            ? new Action.Put(writeId)
            : new Action.Transaction(
                writeId, expectedRevision, putRows, deletedRows, state.revision() + 1);
    Outcome outcome = state.satisfiesCondition(action) ? Outcome.OK : Outcome.CONDITION_FAILED;
    boolean isApplied = outcome == Outcome.OK;
    if (hasUnknownOutcomes && random.nextInt(3) == 0) {
      outcome = Outcome.UNKNOWN;
      isApplied &= random.nextBoolean();
    } else if (drawFault()) {
      outcome = random.nextBoolean() ? Outcome.NOT_APPLIED : Outcome.OK;
      isApplied = random.nextBoolean();
    }
    if (isApplied) {
      state = drawFault() ? state.apply(action).apply(action) : state.apply(action);
      pastStates.add(state);
    }
    return createOperation(time, outcome, action);
  }

  private Operation executeRead(int time) {
    State header = drawFault() ? drawPastState() : state;
    long[] rows = drawFault() ? drawPastState().rows() : header.rows();
    Action action =
        isRegister
            ? new Action.Get(header.writeId(), false)
            : new Action.Page(
                header.revision(),
                header.revision(),
                header.writeId(),
                Arrays.copyOf(rows, readsRows ? random.nextInt(ROW_COUNT + 1) : 0),
                false);
    return createOperation(time, Outcome.OK, action);
  }

  /** The interval normally contains {@code time}, the linearization point. Ties are frequent. */
  private Operation createOperation(int time, Outcome outcome, Action action) {
    int center = drawFault() ? random.nextInt(10) : time;
    return new Operation(
        0, center - random.nextInt(3), center + random.nextInt(3), outcome, action);
  }

  private State drawPastState() {
    return pastStates.get(random.nextInt(pastStates.size()));
  }

  private boolean drawFault() {
    return random.nextInt(8) == 0;
  }
}
