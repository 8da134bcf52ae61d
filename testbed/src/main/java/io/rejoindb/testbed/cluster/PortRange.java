package io.rejoindb.testbed.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive free loopback ports below the ephemeral range. A byte-range lock keeps concurrent
 * clusters of one user from taking the ports of each other's stopped processes.
 */
public final class PortRange implements AutoCloseable {
  private static final int FIRST_PORT = 19_000;
  private static final int PORT_LIMIT = 32_768;
  private static final int MAX_ATTEMPT_COUNT = 200;

  /** Never closed: closing any descriptor of a file releases all of the JVM's locks on it. */
  private static @Nullable FileChannel lockChannel;

  private final FileLock lock;

  private PortRange(FileLock lock) {
    this.lock = lock;
  }

  public static synchronized PortRange reserve(int portCount) throws IOException {
    int lastBasePort = PORT_LIMIT - portCount;
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && lastBasePort >= FIRST_PORT; attempt++) {
      int basePort = ThreadLocalRandom.current().nextInt(FIRST_PORT, lastBasePort + 1);
      FileLock lock = tryLock(basePort, portCount);
      if (lock != null) {
        if (areFree(basePort, portCount)) {
          return new PortRange(lock);
        }
        lock.release();
      }
    }
    throw new IOException(
        "found no %d consecutive free ports from %d to %d"
            .formatted(portCount, FIRST_PORT, PORT_LIMIT - 1));
  }

  public int getBasePort() {
    return (int) lock.position();
  }

  @Override
  public void close() throws IOException {
    lock.release();
  }

  private static @Nullable FileLock tryLock(int basePort, int portCount) throws IOException {
    if (lockChannel == null) {
      String fileName = "rejoindb-ports-" + System.getProperty("user.name") + ".lock";
      Path file = Path.of(System.getProperty("java.io.tmpdir"), fileName);
      lockChannel = FileChannel.open(file, CREATE, WRITE, LinkOption.NOFOLLOW_LINKS);
    }
    try {
      return lockChannel.tryLock(basePort, portCount, false);
    } catch (OverlappingFileLockException _) {
      return null;
    }
  }

  private static boolean areFree(int basePort, int portCount) {
    for (int port = basePort; port < basePort + portCount; port++) {
      try {
        new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
      } catch (IOException _) {
        return false;
      }
    }
    return true;
  }
}
