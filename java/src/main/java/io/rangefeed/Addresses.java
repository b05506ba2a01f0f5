package io.rangefeed;

import java.net.URI;
import java.util.Arrays;
import java.util.List;

/** Reads a list of nodes. */
final class Addresses {
  private static final int MAX_PORT = 65_535;

  private Addresses() {}

  static List<String> parse(String list) {
    List<String> addresses = Arrays.stream(list.split(",", -1)).map(String::strip).toList();
    for (String address : addresses) {
      URI uri = URI.create("http://" + address + "/");
      if (uri.getPort() < 0 || uri.getPort() > MAX_PORT || !address.equals(uri.getAuthority())) {
        throw new IllegalArgumentException("give each node as host:port, with commas between them, and not as '" + address + "'");
      }
    }
    return addresses;
  }
}
