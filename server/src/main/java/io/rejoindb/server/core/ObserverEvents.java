package io.rejoindb.server.core;

import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.consensus.port.OutsideWatermarks;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Delivers the observers' answers as events of a core, and so not after that has stopped. */
record ObserverEvents(OutsideWatermarks observers, Executor core) implements OutsideWatermarks {
  @Override
  public void fetchWatermarks(Duration timeout, Consumer<Answers> onFetched) {
    observers.fetchWatermarks(timeout, wrapCallback(onFetched));
  }

  @Override
  public void fetchFromQuorum(Duration timeout, Consumer<Answers> onFetched) {
    observers.fetchFromQuorum(timeout, wrapCallback(onFetched));
  }

  @Override
  public void syncWatermark(Watermark watermark, Duration timeout, Consumer<Answers> onSynced) {
    observers.syncWatermark(watermark, timeout, wrapCallback(onSynced));
  }

  @Override
  public List<Watermark> listKnownWatermarks() {
    return observers.listKnownWatermarks();
  }

  @Override
  public int getGroupIdLimit() {
    return observers.getGroupIdLimit();
  }

  @Override
  public void recordGroupIdLimit(int limit) {
    observers.recordGroupIdLimit(limit);
  }

  @Override
  public boolean lacksObservers() {
    return observers.lacksObservers();
  }

  private Consumer<Answers> wrapCallback(Consumer<Answers> callback) {
    return answers -> core.execute(() -> callback.accept(answers));
  }
}
