package io.rangefeed;

import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.tikv.common.TiConfiguration;
import org.tikv.kvproto.Kvrpcpb.Context;
import org.tikv.shade.com.google.protobuf.ByteString;
import org.tikv.shade.com.google.protobuf.UnknownFieldSet;
import org.tikv.shade.com.google.protobuf.UnknownFieldSet.Field;

/**
 * Names a writer in every request, so that stores let no other commit its transactions.
 * The name is that of its first certificate, and it keeps that if a later one has another.
 */
record Owner(String name) {
  static final Owner NAMELESS = new Owner("");

  private static final String PREFIX = "rangefeed-owner/";
  private static final ByteString SECRET = ByteString.copyFromUtf8(PREFIX + UUID.randomUUID());
  private static final Integer URI_TAG = 6;
  /** The stubs of TiKV's Java client lack this field of a context. */
  private static final int REQUEST_SOURCE = 24;

  Context.Builder context() {
    Field source = Field.newBuilder().addLengthDelimited(ByteString.copyFromUtf8(name.isEmpty() ? "" : PREFIX + name)).build();
    return Context.newBuilder().setResourceGroupTag(SECRET).setUnknownFields(UnknownFieldSet.newBuilder().addField(REQUEST_SOURCE, source).build());
  }

  static Owner of(Path chain) {
    try {
      return of(Certs.certificates(chain)[0]);
    } catch (IOException | GeneralSecurityException failure) {
      throw new IllegalStateException("cannot read the certificate in " + chain, failure);
    }
  }

  static Owner of(TiConfiguration session) {
    if (!session.isTlsEnable()) {
      return NAMELESS;
    } else if (!session.isJksEnable()) {
      return of(Path.of(session.getKeyCertChainFile()));
    }
    try {
      KeyStore keys = KeyStore.getInstance(new File(session.getJksKeyPath()), session.getJksKeyPassword().toCharArray());
      for (String alias : Collections.list(keys.aliases())) {
        Owner owner = keys.getCertificateChain(alias) == null ? NAMELESS : of(keys.getCertificate(alias));
        if (owner != NAMELESS) {
          return owner;
        }
      }
      return NAMELESS;
    } catch (IOException | GeneralSecurityException failure) {
      throw new IllegalStateException("cannot read the certificate in " + session.getJksKeyPath(), failure);
    }
  }

  /** A certificate without a name is left for the nodes to refuse. */
  private static Owner of(Certificate certificate) throws GeneralSecurityException {
    for (List<?> other : Objects.requireNonNullElse(((X509Certificate) certificate).getSubjectAlternativeNames(), List.<List<?>>of())) {
      if (other.get(0).equals(URI_TAG) && other.get(1) instanceof String uri && uri.startsWith("rangefeed://")) {
        return new Owner(URI.create(uri).getPath().replaceFirst("^/", ""));
      }
    }
    return NAMELESS;
  }
}
