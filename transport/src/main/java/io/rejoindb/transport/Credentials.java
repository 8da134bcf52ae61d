package io.rejoindb.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.config.ClusterDimensions;
import io.rejoindb.consensus.model.ClusterId;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Who this process is, and the current cluster secrets that prove it. One thread uses it at a time.
 */
public final class Credentials {
  private static final String ALGORITHM = "HmacSHA256";

  private final ClusterId clusterId;
  private final ClusterDimensions dimensions;
  private final ProcessInfo self;
  private final RandomGenerator random;
  private final Supplier<List<String>> secrets;

  /** Creates credentials whose nonces come from {@code random}, which must be unpredictable. */
  public Credentials(
      ClusterId clusterId,
      ClusterDimensions dimensions,
      ProcessInfo self,
      Supplier<List<String>> secrets,
      RandomGenerator random) {
    this.clusterId = clusterId;
    this.dimensions = dimensions;
    this.self = self;
    this.random = random;
    this.secrets = secrets;
  }

  /** Does the one-time work of the first credentials and nonce ahead of them. */
  public static void loadProviders() {
    byte[] secret = new byte[Long.BYTES];
    new SecureRandom().nextBytes(secret);
    createMac(secret);
  }

  private static Mac createMac(byte[] secret) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(secret, ALGORITHM));
      return mac;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JVM does not provide " + ALGORITHM, e);
    }
  }

  ClusterId getClusterId() {
    return clusterId;
  }

  ClusterDimensions getDimensions() {
    return dimensions;
  }

  ProcessInfo getSelf() {
    return self;
  }

  /**
   * Returns 80 random bits after a prefix that decreases each second. The dialer's nonce is the
   * connection id, and every version keeps the lowest id, so a replacement wins over a stalled
   * connection.
   */
  UUID drawNonce() {
    long prefix = 0xFFFF_FFFFL & ~(System.currentTimeMillis() / 1000);
    return new UUID(Long.MIN_VALUE | (prefix << 16) | random.nextInt(1 << 16), random.nextLong());
  }

  boolean acceptsSecret(String secret) {
    return secrets.get().contains(secret);
  }

  /** Returns a proof for each secret, in their order, for one direction of one connection. */
  SequencedMap<String, byte[]> computeProofs(
      boolean senderInitiated, byte[] senderHello, byte[] receiverHello, byte[] channelBinding) {
    SequencedMap<String, byte[]> proofs = new LinkedHashMap<>();
    for (String secret : secrets.get()) {
      Mac mac = createMac(secret.getBytes(UTF_8));
      mac.update((byte) channelBinding.length);
      mac.update(channelBinding);
      mac.update((byte) (senderInitiated ? 1 : 0));
      mac.update((byte) (senderHello.length >> 8));
      mac.update((byte) senderHello.length);
      mac.update(senderHello);
      proofs.put(secret, mac.doFinal(receiverHello));
    }
    return proofs;
  }
}
