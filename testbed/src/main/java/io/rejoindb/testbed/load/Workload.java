package io.rejoindb.testbed.load;

import java.util.random.RandomGenerator;

/** Creates the requests of one kind of traffic. Implementations are thread-safe. */
interface Workload {
  Request createWrite(int keyIndex, long writeId, RandomGenerator random);

  Request createRead(int keyIndex, RandomGenerator random);

  /** Returns a read of everything that is stored under {@code keyIndex}. */
  Request createReadBack(int keyIndex);
}
