package io.rangefeed;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.URL;
import java.util.Arrays;
import java.util.Comparator;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;

/** Goes round the hosts of one name. Left to itself, HttpURLConnection dials only the first. */
final class Hosts {
  private Hosts() {}

  /** Returns a connection to the host whose round it is. The request and the check of a certificate keep the URL's name. Without TLS, tls is null. */
  static HttpURLConnection open(URL url, long round, SSLSocketFactory tls) throws IOException {
    InetAddress[] hosts = InetAddress.getAllByName(url.getHost());
    InetSocketAddress other = null;
    if (round > 0 && hosts.length > 1) {
      Arrays.sort(hosts, Comparator.comparing(InetAddress::getHostAddress)); // A resolver that rotates its answers could otherwise undo the turn.
      other = new InetSocketAddress(hosts[(int) (round % hosts.length)].getHostAddress(), url.getPort()); // With its name, it would be looked up again.
    }
    if (tls == null) { // A request for a proxy differs only in having the whole URL, which every server must accept.
      return (HttpURLConnection) url.openConnection(other == null ? Proxy.NO_PROXY : new Proxy(Proxy.Type.HTTP, other));
    }
    HttpsURLConnection connection = (HttpsURLConnection) url.openConnection(Proxy.NO_PROXY);
    connection.setSSLSocketFactory(other == null ? tls : new Diverted(tls, other));
    return connection;
  }

  /** HttpsURLConnection asks for an unconnected socket, connects it, and then has TLS laid over it. */
  private static final class Diverted extends SSLSocketFactory {
    private final SSLSocketFactory tls;
    private final SocketAddress to;

    Diverted(SSLSocketFactory tls, SocketAddress to) {
      this.tls = tls;
      this.to = to;
    }

    @Override
    public Socket createSocket() {
      return new Socket(Proxy.NO_PROXY) {
        @Override
        public void connect(SocketAddress first, int timeoutMs) throws IOException {
          super.connect(to, timeoutMs);
        }
      };
    }

    @Override
    public Socket createSocket(Socket plain, String host, int port, boolean autoClose) throws IOException {
      return tls.createSocket(plain, host, port, autoClose);
    }

    @Override
    public Socket createSocket(String host, int port) throws IOException {
      throw new IOException("cannot begin TLS with " + to);
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress from, int fromPort) throws IOException {
      return createSocket(host, port);
    }

    @Override
    public Socket createSocket(InetAddress host, int port) throws IOException {
      return createSocket(host.getHostName(), port);
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress from, int fromPort) throws IOException {
      return createSocket(host, port);
    }

    @Override
    public String[] getDefaultCipherSuites() {
      return tls.getDefaultCipherSuites();
    }

    @Override
    public String[] getSupportedCipherSuites() {
      return tls.getSupportedCipherSuites();
    }
  }
}
