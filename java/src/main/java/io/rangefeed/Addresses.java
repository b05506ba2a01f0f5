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
      String strict = address.replace('_', 'x'); // URI finds no port after a name with an underscore, which Docker gives its services.
      URI uri = URI.create("http://" + strict + "/");
      if (uri.getPort() < 0 || uri.getPort() > MAX_PORT || !strict.equals(uri.getAuthority())) {
        throw new IllegalArgumentException("give each node as host:port, with commas between them, and not as '" + address + "'");
      }
    }
    return addresses;
  }

  /** Returns the addresses, unless one has an underscore, which the named part of Java would fail on at every try. */
  static List<String> withoutUnderscores(List<String> addresses, String part) {
    for (String address : addresses) {
      if (address.contains("_")) {
        throw new IllegalArgumentException(part + " takes no host name with an underscore; give an alias without one in place of '" + address + "'");
      }
    }
    return addresses;
  }
}
