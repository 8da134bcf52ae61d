package io.rejoindb.benchmarks.jraft;

import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A map on the heap, without snapshots. A restart replays the whole log. */
final class MapStateMachine extends StateMachineAdapter {
  private final Map<ByteBuffer, byte[]> values = new ConcurrentHashMap<>();

  /** The term in which this member serves as leader, or 0. */
  private volatile long leaderTerm;

  static ByteBuffer encodePut(byte[] key, byte[] value) {
    return ByteBuffer.allocate(Integer.BYTES + key.length + value.length)
        .putInt(key.length)
        .put(key)
        .put(value)
        .flip();
  }

  byte @Nullable [] getValue(byte[] key) {
    return values.get(ByteBuffer.wrap(key));
  }

  long getLeaderTerm() {
    return leaderTerm;
  }

  @Override
  public void onApply(Iterator entries) {
    while (entries.hasNext()) {
      ByteBuffer put = entries.getData().slice();
      byte[] key = new byte[put.getInt()];
      byte[] value = new byte[put.remaining() - key.length];
      put.get(key).get(value);
      values.put(ByteBuffer.wrap(key), value);
      if (entries.done() != null) {
        entries.done().run(Status.OK());
      }
      entries.next();
    }
  }

  @Override
  public void onLeaderStart(long term) {
    leaderTerm = term;
  }

  @Override
  public void onLeaderStop(Status status) {
    leaderTerm = 0;
  }
}
