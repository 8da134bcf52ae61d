package io.rejoindb.testbed.load;

import io.rejoindb.testbed.history.WriteIds;
import java.util.BitSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** Draws a workload's requests, numbers its writes, and remembers the keys written. Thread-safe. */
final class RequestFactory {
  private final Workload workload;
  private final KeySampler sampler;
  private final int sourceId;
  private final AtomicLong nextSequenceNumber = new AtomicLong();

  /** Only ever set to true, and read after the writing threads have finished. */
  private final boolean[] isKeyWritten;

  RequestFactory(Workload workload, KeySampler sampler, int keyCount, int sourceId) {
    this.workload = workload;
    this.sampler = sampler;
    this.sourceId = sourceId;
    isKeyWritten = new boolean[keyCount];
    Payloads.initializePool();
  }

  Request drawRequest(double readShare) {
    var random = ThreadLocalRandom.current();
    int keyIndex = sampler.drawKeyIndex(random);
    return random.nextDouble() < readShare
        ? workload.createRead(keyIndex, random)
        : createWrite(keyIndex);
  }

  Request createWrite(int keyIndex) {
    isKeyWritten[keyIndex] = true;
    long writeId = WriteIds.create(sourceId, nextSequenceNumber.getAndIncrement());
    return workload.createWrite(keyIndex, writeId, ThreadLocalRandom.current());
  }

  Request createReadBack(int keyIndex) {
    return workload.createReadBack(keyIndex);
  }

  BitSet getWrittenKeys() {
    var keys = new BitSet(isKeyWritten.length);
    for (int index = 0; index < isKeyWritten.length; index++) {
      keys.set(index, isKeyWritten[index]);
    }
    return keys;
  }
}
