package io.rejoindb.server.transport;

import io.rejoindb.config.ClusterDimensions;
import io.rejoindb.consensus.model.ClusterId;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Who this process is, and the cluster secret that proves it. One thread uses it at a time. */
public final class Credentials {
  private static final String ALGORITHM = "HmacSHA256";

  private final ClusterId clusterId;
  private final ClusterDimensions dimensions;
  private final ProcessInfo self;
  private final RandomGenerator random;
  private final Mac mac;

  /** Creates credentials whose nonces come from {@code random}, which must be unpredictable. */
  public Credentials(
      ClusterId clusterId,
      ClusterDimensions dimensions,
      ProcessInfo self,
      byte[] secret,
      RandomGenerator random) {
    this.clusterId = clusterId;
    this.dimensions = dimensions;
    this.self = self;
    this.random = random;
    this.mac = createMac(secret);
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

  /** Returns a proof that is valid for one direction of one connection. */
  byte[] computeProof(
      boolean senderInitiated, byte[] senderHello, byte[] receiverHello, byte[] channelBinding) {
    mac.update((byte) channelBinding.length);
    mac.update(channelBinding);
    mac.update((byte) (senderInitiated ? 1 : 0));
    mac.update((byte) (senderHello.length >> 8));
    mac.update((byte) senderHello.length);
    mac.update(senderHello);
    return mac.doFinal(receiverHello);
  }
}
