package io.rejoindb.testbed.cluster;

import io.rejoindb.admin.Poller;
import io.rejoindb.config.Ports;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.testbed.cluster.Links.Link;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Forwards the three ports of one process, and applies its {@link Links} to peer traffic. */
final class ProcessProxy implements AutoCloseable {
  private static final int BUFFER_BYTES = 32 << 10;
  private static final int BACKLOG = 1024;
  private static final int MAX_HELLO_BYTES = 2048;
  private static final Duration CUT_POLL_INTERVAL = Duration.ofMillis(5);
  private static final Duration BIND_TIMEOUT = Duration.ofSeconds(30);

  private final Address address;
  private final Address backendAddress;
  private final Links links;
  private final List<ServerSocket> listeners = new ArrayList<>();
  private final List<Thread> acceptors = new ArrayList<>();
  private volatile boolean isClosed;

  ProcessProxy(Address address, Address backendAddress, Links links) throws IOException {
    this.address = address;
    this.backendAddress = backendAddress;
    this.links = links;
    try {
      for (int portOffset = 0; portOffset < Ports.PORTS_PER_PROCESS; portOffset++) {
        listeners.add(bindListener(address.host(), address.port() + portOffset));
      }
    } catch (IOException | RuntimeException failure) {
      close();
      throw failure;
    }
    for (ServerSocket listener : listeners) {
      acceptors.add(Thread.startVirtualThread(() -> acceptConnections(listener)));
    }
  }

  /** Stops listening. Open connections end when the process closes its side. */
  @Override
  public void close() throws IOException {
    isClosed = true;
    for (ServerSocket listener : listeners) {
      listener.close();
    }
    try {
      // A port stays bound until the thread that is blocked in accept() has returned.
      for (Thread acceptor : acceptors) {
        acceptor.join();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** A child that this JVM is starting briefly keeps a closed listener's descriptor open. */
  private static ServerSocket bindListener(String host, int port) throws IOException {
    Poller poller = new Poller(BIND_TIMEOUT, _ -> {});
    while (true) {
      try {
        return new ServerSocket(port, BACKLOG, InetAddress.getAllByName(host)[0]);
      } catch (BindException failure) {
        poller.waitFor("port " + port + " of " + host + ": " + failure.getMessage());
      }
    }
  }

  private void acceptConnections(ServerSocket listener) {
    try {
      while (true) {
        Socket caller = listener.accept();
        Thread.startVirtualThread(() -> forwardConnection(caller));
      }
    } catch (IOException _) {
      // The listener was closed.
    }
  }

  private void forwardConnection(Socket caller) {
    int backendPort = backendAddress.port() + caller.getLocalPort() - address.port();
    try (caller;
        Socket backend = new Socket(backendAddress.host(), backendPort)) {
      caller.setTcpNoDelay(true);
      backend.setTcpNoDelay(true);
      boolean isPeer = caller.getLocalPort() == Ports.getPeerPort(address);
      Address dialer = isPeer ? forwardHello(caller, backend) : null;
      Thread.startVirtualThread(
          () -> copyStream(backend, caller, dialer == null ? null : new Link(address, dialer)));
      copyStream(caller, backend, dialer == null ? null : new Link(dialer, address));
    } catch (IOException | InterruptedException _) {
      // Closing the caller's socket passes the failure on.
    }
  }

  /** Forwards the first frame of the peer protocol, and returns the sender's address in it. */
  private Address forwardHello(Socket caller, Socket backend)
      throws IOException, InterruptedException {
    DataInputStream input = new DataInputStream(caller.getInputStream());
    byte[] frame = input.readNBytes(Math.clamp(input.readInt(), 0, MAX_HELLO_BYTES));
    DataInputStream hello = new DataInputStream(new ByteArrayInputStream(frame));
    hello.skipNBytes(Integer.BYTES + Short.BYTES + Byte.BYTES); // Magic, version and purpose.
    hello.skipNBytes(hello.readUnsignedShort()); // Sender name.
    hello.skipNBytes(hello.readUnsignedShort()); // Recipient name.
    hello.skipNBytes(4 * Long.BYTES); // Cluster id and instance id.
    Address dialer = new Address(hello.readUTF(), hello.readUnsignedShort());
    waitWhileCut(new Link(dialer, address));
    DataOutputStream output = new DataOutputStream(backend.getOutputStream());
    output.writeInt(frame.length);
    output.write(frame);
    return dialer;
  }

  /** Copies until either socket closes. {@code link} is null for other than peer traffic. */
  private void copyStream(Socket source, Socket destination, @Nullable Link link) {
    Duration delay = link == null ? Duration.ZERO : links.getDelay();
    byte[] buffer = new byte[BUFFER_BYTES];
    int stallCount = links.getStallCount();
    try (source;
        destination;
        OutputStream output =
            delay.isZero()
                ? destination.getOutputStream()
                : new DelayedOutputStream(destination.getOutputStream(), delay)) {
      while (true) {
        int byteCount = source.getInputStream().read(buffer);
        if (link != null) {
          waitWhileCut(link);
          links.awaitTransfer(link.destination(), Math.max(0, byteCount));
        }
        if (byteCount < 0) {
          return;
        }
        if (link == null || links.getStallCount() == stallCount) {
          output.write(buffer, 0, byteCount);
        }
      }
    } catch (IOException | InterruptedException _) {
      // Closing both sockets passes the failure on.
    }
  }

  private void waitWhileCut(Link link) throws InterruptedException {
    while (links.isCut(link) && !isClosed) {
      Thread.sleep(CUT_POLL_INTERVAL);
    }
  }
}
