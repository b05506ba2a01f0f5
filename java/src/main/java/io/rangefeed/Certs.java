package io.rangefeed;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** A directory from {@code rangefeed cert}. */
record Certs(Path dir) {
  private static final Pattern PKCS8 = Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]*)-----END");

  Path authority() {
    return dir.resolve("ca.crt");
  }

  Path chain() {
    return dir.resolve("tls.crt");
  }

  Path key() {
    return dir.resolve("tls.key");
  }

  /** Makes a bad file an error at once. Later on it would only be tried again. */
  void check() {
    try {
      read();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  SSLContext read() throws IOException {
    try {
      KeyStore trusted = emptyStore(), own = emptyStore();
      for (Certificate certificate : certificates(authority())) {
        trusted.setCertificateEntry("authority " + trusted.size(), certificate);
      }
      Certificate[] chain = certificates(chain());
      Matcher pem = PKCS8.matcher(Files.readString(key()));
      if (!pem.find()) {
        throw new IOException(key() + " has no key in PKCS #8: convert it with `openssl pkcs8 -topk8 -nocrypt`");
      }
      PKCS8EncodedKeySpec encoded = new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(pem.group(1)));
      char[] noPassword = {};
      own.setKeyEntry("own", KeyFactory.getInstance(chain[0].getPublicKey().getAlgorithm()).generatePrivate(encoded), noPassword, chain);
      KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      keys.init(own, noPassword);
      TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(trusted);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException failure) {
      throw new IOException("cannot use the certificates in " + dir + ": " + failure.getMessage(), failure);
    }
  }

  private static KeyStore emptyStore() throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance("JKS"); // It stays in memory, and the default type is slow to encrypt a key.
    store.load(null, null);
    return store;
  }

  static Certificate[] certificates(Path file) throws GeneralSecurityException, IOException {
    try (InputStream in = Files.newInputStream(file)) {
      Certificate[] all = CertificateFactory.getInstance("X.509").generateCertificates(in).toArray(Certificate[]::new);
      if (all.length == 0) {
        throw new IOException(file + " has no certificate");
      }
      return all;
    }
  }
}
