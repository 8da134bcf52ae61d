package io.rejoindb.transport;

import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Relates certificates to their issuers by signature: two authorities may have the same name. */
final class CertificateChains {
  private CertificateChains() {}

  /**
   * Returns the first of {@code certificates} that has issued no other, followed by its issuers in
   * order. Duplicates and unrelated certificates are omitted.
   */
  static List<X509Certificate> sortChain(List<X509Certificate> certificates) {
    Optional<X509Certificate> next =
        certificates.stream()
            .filter(candidate ->
                certificates.stream()
                    .noneMatch(other -> !other.equals(candidate) && isIssuedBy(other, candidate)))
            .findFirst()
            .or(() -> certificates.stream().findFirst());
    List<X509Certificate> chain = new ArrayList<>();
    while (next.isPresent()) {
      chain.add(next.get());
      next =
          certificates.stream()
              .filter(issuer -> !chain.contains(issuer) && isIssuedBy(chain.getLast(), issuer))
              .max(
                  Comparator.comparing(CertificateChains::isValidNow)
                      .thenComparing(X509Certificate::getNotAfter));
    }
    return chain;
  }

  /** Returns when the last path from the start of {@code chain} to an authority expires. */
  static Instant computeExpiryTime(List<X509Certificate> chain, List<X509Certificate> authorities) {
    List<Instant> pathExpiryTimes = new ArrayList<>();
    Instant prefixExpiryTime = Instant.MAX;
    for (X509Certificate certificate : chain) {
      prefixExpiryTime = limitExpiryTime(prefixExpiryTime, certificate);
      for (X509Certificate authority : authorities) {
        if (authority.equals(certificate) || isIssuedBy(certificate, authority)) {
          pathExpiryTimes.add(limitExpiryTime(prefixExpiryTime, authority));
        }
      }
    }
    // The JDK also trusts a certificate that has the name and the key of an authority.
    return pathExpiryTimes.isEmpty() ? prefixExpiryTime : Collections.max(pathExpiryTimes);
  }

  static boolean isValidNow(X509Certificate certificate) {
    try {
      certificate.checkValidity();
      return true;
    } catch (CertificateException _) {
      return false;
    }
  }

  private static Instant limitExpiryTime(Instant time, X509Certificate certificate) {
    return Collections.min(List.of(time, certificate.getNotAfter().toInstant()));
  }

  private static boolean isIssuedBy(X509Certificate certificate, X509Certificate issuer) {
    if (!certificate.getIssuerX500Principal().equals(issuer.getSubjectX500Principal())) {
      return false;
    }
    try {
      certificate.verify(issuer.getPublicKey());
      return true;
    } catch (GeneralSecurityException _) {
      return false;
    }
  }
}
