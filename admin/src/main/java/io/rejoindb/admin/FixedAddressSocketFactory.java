package io.rejoindb.admin;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import javax.net.ssl.SSLSocketFactory;

/**
 * Makes an {@link javax.net.ssl.HttpsURLConnection} connect to one IP address of its host. That
 * class connects an unconnected socket, and layers TLS over it if it is a plain one.
 */
final class FixedAddressSocketFactory extends SSLSocketFactory {
  private final SSLSocketFactory delegate;
  private final InetAddress ip;

  FixedAddressSocketFactory(SSLSocketFactory delegate, InetAddress ip) {
    this.delegate = delegate;
    this.ip = ip;
  }

  @Override
  public Socket createSocket() {
    return new Socket() {
      @Override
      public void connect(SocketAddress endpoint, int timeoutMillis) throws IOException {
        int port = ((InetSocketAddress) endpoint).getPort();
        super.connect(new InetSocketAddress(ip, port), timeoutMillis);
      }
    };
  }

  @Override
  public Socket createSocket(Socket socket, String host, int port, boolean closesSocket)
      throws IOException {
    return delegate.createSocket(socket, host, port, closesSocket);
  }

  @Override
  public Socket createSocket(String host, int port) throws IOException {
    return createSocket(new Socket(ip, port), host, port, true);
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localIp, int localPort)
      throws IOException {
    return createSocket(new Socket(ip, port, localIp, localPort), host, port, true);
  }

  @Override
  public Socket createSocket(InetAddress host, int port) throws IOException {
    return createSocket(host.getHostName(), port);
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localIp, int localPort)
      throws IOException {
    return createSocket(host.getHostName(), port, localIp, localPort);
  }

  @Override
  public String[] getDefaultCipherSuites() {
    return delegate.getDefaultCipherSuites();
  }

  @Override
  public String[] getSupportedCipherSuites() {
    return delegate.getSupportedCipherSuites();
  }
}
