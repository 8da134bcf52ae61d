package io.rejoindb.transport;

import io.rejoindb.config.TemporaryConfigException;
import io.rejoindb.config.TlsFiles;
import java.io.ByteArrayInputStream;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A private key and its certificate chain, parsed from PEM. The JDK reads only PKCS#8 keys, so a
 * PKCS#1 or SEC 1 key is wrapped in that structure.
 *
 * @param chain the key's certificate, followed by its issuers in order
 */
record TlsIdentity(PrivateKey key, List<X509Certificate> chain) {
  private static final Pattern PEM_BLOCK =
      Pattern.compile("-----BEGIN ([A-Z0-9 ]+)-----((?:[^-]++|-(?!----))*+)-----END \\1-----");
  private static final int DER_SEQUENCE = 0x30;
  private static final int DER_OCTET_STRING = 0x04;
  private static final int DER_LONG_LENGTH = 0x80;
  private static final byte[] DER_VERSION_ZERO = {0x02, 0x01, 0x00};

  private record PemBlock(String label, String body) {
    byte[] decodeBody() {
      return Base64.getMimeDecoder().decode(body);
    }
  }

  /** Throws {@link TemporaryConfigException} with the one of {@code files} that is invalid. */
  static TlsIdentity parse(String certificateText, String keyText, TlsFiles files) {
    List<X509Certificate> chain =
        CertificateChains.sortChain(
            findBlocks(certificateText, "CERTIFICATE").stream()
                .map(block -> parseCertificate(block, files.certificateFile()))
                .toList());
    if (chain.isEmpty()) {
      throw new TemporaryConfigException(
          files.certificateFile()
              + " is invalid: it has no complete PEM block \"BEGIN CERTIFICATE\"");
    }
    return new TlsIdentity(parseKey(keyText, chain.getFirst().getPublicKey(), files), chain);
  }

  private static List<PemBlock> findBlocks(String text, String labelSuffix) {
    return PEM_BLOCK
        .matcher(text)
        .results()
        .map(match -> new PemBlock(match.group(1), match.group(2)))
        .filter(block -> block.label().endsWith(labelSuffix))
        .toList();
  }

  private static X509Certificate parseCertificate(PemBlock block, Path file) {
    try {
      return (X509Certificate)
          CertificateFactory.getInstance("X.509")
              .generateCertificate(new ByteArrayInputStream(block.decodeBody()));
    } catch (CertificateException | IllegalArgumentException e) {
      throw new TemporaryConfigException(
          file + ": has a malformed certificate: " + e.getMessage(), e);
    }
  }

  private static PrivateKey parseKey(String text, PublicKey publicKey, TlsFiles files) {
    Path file = files.privateKeyFile();
    List<PemBlock> blocks = findBlocks(text, "PRIVATE KEY");
    if (blocks.isEmpty()) {
      throw new TemporaryConfigException(
          file + " is invalid: it has no complete PEM block \"BEGIN PRIVATE KEY\"");
    }
    PemBlock block = blocks.getFirst();
    if (block.label().startsWith("ENCRYPTED") || block.body().contains("Proc-Type: 4,ENCRYPTED")) {
      throw new TemporaryConfigException(
          "%s: the key is encrypted with a passphrase; decrypt it: openssl pkey -in %s -out NEW_FILE"
              .formatted(file, file));
    }
    try {
      byte[] encodedKey =
          switch (block.label()) {
            case "PRIVATE KEY" -> block.decodeBody();
            case "RSA PRIVATE KEY", "EC PRIVATE KEY" -> wrapInPkcs8(block.decodeBody(), publicKey);
            default ->
                throw new TemporaryConfigException(
                    "%s: \"BEGIN %s\" is not supported; expected a PKCS#8, PKCS#1 or SEC 1 key"
                        .formatted(file, block.label()));
          };
      return KeyFactory.getInstance(publicKey.getAlgorithm())
          .generatePrivate(new PKCS8EncodedKeySpec(encodedKey));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new TemporaryConfigException(
          "%s: does not match the key in %s, which is malformed or no %s key: %s"
              .formatted(files.certificateFile(), file, publicKey.getAlgorithm(), e.getMessage()),
          e);
    }
  }

  /** Takes the AlgorithmIdentifier, which names an EC key's curve, from {@code publicKey}. */
  private static byte[] wrapInPkcs8(byte[] key, PublicKey publicKey) {
    ByteBuffer keyInfo = ByteBuffer.wrap(publicKey.getEncoded());
    readDerHeader(keyInfo);
    byte[] algorithm = new byte[readDerHeader(keyInfo)];
    keyInfo.get(algorithm);
    return encodeDer(
        DER_SEQUENCE,
        DER_VERSION_ZERO,
        encodeDer(DER_SEQUENCE, algorithm),
        encodeDer(DER_OCTET_STRING, key));
  }

  /** Consumes a tag and a length, and returns the length. */
  private static int readDerHeader(ByteBuffer input) {
    int lengthByte = Short.toUnsignedInt(input.getShort()) & 0xff;
    if (lengthByte < DER_LONG_LENGTH) {
      return lengthByte;
    }
    byte[] length = new byte[lengthByte - DER_LONG_LENGTH];
    input.get(length);
    return new BigInteger(1, length).intValue();
  }

  private static byte[] encodeDer(int tag, byte[]... parts) {
    int length = Arrays.stream(parts).mapToInt(part -> part.length).sum();
    int extraByteCount =
        length < DER_LONG_LENGTH
            ? 0
            : Math.ceilDiv(BigInteger.valueOf(length).bitLength(), Byte.SIZE);
    ByteBuffer output = ByteBuffer.allocate(2 + extraByteCount + length).put((byte) tag);
    output.put((byte) (extraByteCount == 0 ? length : DER_LONG_LENGTH + extraByteCount));
    for (int index = extraByteCount - 1; index >= 0; index--) {
      output.put((byte) (length >> (index * Byte.SIZE)));
    }
    Arrays.stream(parts).forEach(output::put);
    return output.array();
  }
}
