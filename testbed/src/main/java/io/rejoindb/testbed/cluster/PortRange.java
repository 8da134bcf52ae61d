package io.rejoindb.testbed.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive free loopback ports below the ephemeral range. A byte-range lock keeps concurrent
 * clusters of one user from taking the ports of each other's stopped processes.
 */
public final class PortRange implements AutoCloseable {
  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");
  private static final int DEFAULT_EPHEMERAL_START = 32_768;
  private static final int CANDIDATE_PORT_COUNT = 13_768;
  private static final int FIRST_UNPRIVILEGED_PORT = 1_024;
  private static final int MAX_PORT = 65_535;
  private static final int MAX_ATTEMPT_COUNT = 200;

  /** Never closed: closing any descriptor of a file releases all of the JVM's locks on it. */
  private static @Nullable FileChannel lockChannel;

  private final FileLock lock;

  private PortRange(FileLock lock) {
    this.lock = lock;
  }

  public static synchronized PortRange reserve(int portCount) throws IOException {
    int portLimit = readPortLimit();
    int firstPort = Math.max(FIRST_UNPRIVILEGED_PORT, portLimit - CANDIDATE_PORT_COUNT);
    int lastBasePort = portLimit - portCount;
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && lastBasePort >= firstPort; attempt++) {
      PortRange range =
          tryReserve(ThreadLocalRandom.current().nextInt(firstPort, lastBasePort + 1), portCount);
      if (range != null) {
        return range;
      }
    }
    throw new IOException(
        "found no %d consecutive free ports from %d to %d"
            .formatted(portCount, firstPort, portLimit - 1));
  }

  /** Reserves {@code portCount} ports from {@code basePort} on, or throws if one is in use. */
  public static synchronized PortRange reserveAt(int basePort, int portCount) throws IOException {
    int lastPort = basePort + portCount - 1;
    PortRange range =
        basePort >= 1 && basePort <= MAX_PORT - portCount + 1
            ? tryReserve(basePort, portCount)
            : null;
    if (range == null) {
      throw new IOException(
          "expected the ports from %d to %d to be valid and free".formatted(basePort, lastPort));
    }
    return range;
  }

  private static @Nullable PortRange tryReserve(int basePort, int portCount) throws IOException {
    FileLock lock = tryLock(basePort, portCount);
    if (lock == null) {
      return null;
    }
    if (areFree(basePort, portCount)) {
      return new PortRange(lock);
    }
    lock.release();
    return null;
  }

  public int getBasePort() {
    return (int) lock.position();
  }

  @Override
  public void close() throws IOException {
    lock.release();
  }

  /** Returns the first ephemeral port, unless the range leaves too little room below it. */
  private static int readPortLimit() throws IOException {
    int start =
        Integer.parseInt(Files.readAllLines(EPHEMERAL_RANGE_FILE).getFirst().split("\\s", 2)[0]);
    return start > CANDIDATE_PORT_COUNT ? start : DEFAULT_EPHEMERAL_START;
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
      // A listener would block the port for as long as a starting child process held a copy of it.
      try (Socket socket = new Socket()) {
        socket.setReuseAddress(true);
        socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
      } catch (IOException _) {
        return false;
      }
    }
    return true;
  }
}
