package io.rejoindb.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** One durable write at a time through Linux native AIO, on x86-64. Confined to one thread. */
public final class AsyncWriter implements Closeable {
  public static final int MAX_WRITE_BYTES = 32 << 10;
  private static final int IO_SETUP = 206;
  private static final int IO_DESTROY = 207;
  private static final int IO_GETEVENTS = 208;
  private static final int IO_SUBMIT = 209;
  private static final short IOCB_CMD_PWRITE = 1;
  private static final int IOCB_FLAG_RESFD = 1;
  private static final int RWF_DSYNC = 2;
  private static final int RWF_NOWAIT = 8;

  private final Arena arena = Arena.ofAuto();
  private final MemorySegment data = arena.allocate(MAX_WRITE_BYTES, LocalDisk.BLOCK_SIZE);
  private final ByteBuffer buffer = data.asByteBuffer();
  private final MemorySegment request = arena.allocate(64, Long.BYTES);
  private final ByteBuffer requestFields = request.asByteBuffer().order(java.nio.ByteOrder.nativeOrder());
  private final MemorySegment requests = arena.allocateFrom(ValueLayout.JAVA_LONG, request.address());
  private final MemorySegment event = arena.allocate(32, Long.BYTES);
  private final long context;

  private AsyncWriter(long context, int eventDescriptor) {
    this.context = context;
    // The offsets are those of struct iocb in linux/aio_abi.h.
    requestFields.putInt(12, RWF_DSYNC | RWF_NOWAIT).putShort(16, IOCB_CMD_PWRITE);
    requestFields.putLong(24, data.address()).putInt(56, IOCB_FLAG_RESFD).putInt(60, eventDescriptor);
  }

  /** Returns a writer that signals the eventfd {@code eventDescriptor}, or null without AIO. */
  public static @Nullable AsyncWriter tryCreate(int eventDescriptor) {
    MemorySegment context = Arena.ofAuto().allocate(ValueLayout.JAVA_LONG);
    return SystemCall.SYSCALL.call(IO_SETUP, 1, context.address(), 0) == 0
        ? new AsyncWriter(context.get(ValueLayout.JAVA_LONG, 0), eventDescriptor)
        : null;
  }

  /** Returns the buffer that {@link #trySubmit} writes up to its limit. */
  public ByteBuffer getBuffer() {
    return buffer;
  }

  public boolean trySubmit(DiskFile file, long offset) {
    if (!(file instanceof LocalFile local)) {
      return false;
    }
    requestFields.putInt(20, local.getDescriptor()).putLong(32, buffer.limit()).putLong(40, offset);
    return SystemCall.SYSCALL.call(IO_SUBMIT, context, 1, requests.address()) == 1;
  }

  /** After the signal, returns whether the write is durable. If not, it must be repeated. */
  public boolean takeResult() throws IOException {
    SystemCall.checkResult(SystemCall.SYSCALL.call(IO_GETEVENTS, context, 1, 1, event.address()), "log");
    long result = event.get(ValueLayout.JAVA_LONG, 16);
    return result != -SystemCall.EWOULDBLOCK && SystemCall.checkResult(result, "log") == buffer.limit();
  }

  @Override
  public void close() {
    SystemCall.SYSCALL.call(IO_DESTROY, context);
  }
}
