package io.rejoindb.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Checks client passwords against a file of {@code USER SHA256-HEX} lines. A user may have several
 * lines, so that a password can be rotated.
 *
 * <p>Passwords are 256 random bits, so a salt or a slow hash would add nothing.
 */
public final class PasswordHashes {
  /** Accepts no password. */
  public static final PasswordHashes NONE = new PasswordHashes(List.of());

  private static final String DEFAULT_USER_NAME = "default";
  private static final Pattern HASH = Pattern.compile("[0-9a-fA-F]{64}");

  /** One line of the file. */
  public record Entry(AccessRole role, String hexHash) {}

  private final List<Entry> entries;

  private PasswordHashes(List<Entry> entries) {
    this.entries = entries;
  }

  static PasswordHashes load(Path file) {
    List<TextFiles.Row> rows = TextFiles.splitRows(TextFiles.readSecretText(file));
    if (rows.isEmpty()) {
      // A file is empty for a moment while it is overwritten.
      throw new TemporaryConfigException(file + ": has no USER SHA256 line");
    }
    return new PasswordHashes(rows.stream().map(row -> parseEntry(file, row)).toList());
  }

  static String formatLine(AccessRole role, String password) {
    String hash = HexFormat.of().formatHex(hashPassword(password.getBytes(UTF_8)));
    return role.getUserName() + " " + hash + "\n";
  }

  /** Returns the role that has {@code password}, for {@code AUTH password}. */
  public Optional<AccessRole> authenticate(byte[] password) {
    return authenticate(DEFAULT_USER_NAME, password);
  }

  /** Returns the role of {@code userName} if it has {@code password}; "default" is any user. */
  public Optional<AccessRole> authenticate(String userName, byte[] password) {
    return findEntry(userName, password).map(Entry::role);
  }

  /** Returns whether the password of {@code entry} is still accepted. */
  public boolean contains(Entry entry) {
    return entries.contains(entry);
  }

  /** Like {@link #authenticate(String, byte[])}, but returns the line that accepts the password. */
  public Optional<Entry> findEntry(String userName, byte[] password) {
    byte[] hash = hashPassword(password);
    return entries.stream()
        .filter(entry -> MessageDigest.isEqual(HexFormat.of().parseHex(entry.hexHash()), hash))
        .filter(entry ->
            userName.equals(DEFAULT_USER_NAME) || userName.equals(entry.role().getUserName()))
        .findFirst();
  }

  /** Returns a fingerprint of each user's last line, which a rotation has added last. */
  public Set<Integer> getLatestFingerprints() {
    Map<AccessRole, Integer> fingerprints = new EnumMap<>(AccessRole.class);
    entries.forEach(entry -> fingerprints.put(entry.role(), computeFingerprint(entry)));
    return Set.copyOf(fingerprints.values());
  }

  public boolean containsFingerprint(int fingerprint) {
    return entries.stream().anyMatch(entry -> computeFingerprint(entry) == fingerprint);
  }

  /** Peers exchange these values, so the formula is part of the peer protocol. */
  private static int computeFingerprint(Entry entry) {
    return (entry.role().getUserName() + " " + entry.hexHash()).hashCode();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PasswordHashes hashes && entries.equals(hashes.entries);
  }

  @Override
  public int hashCode() {
    return entries.hashCode();
  }

  private static Entry parseEntry(Path file, TextFiles.Row row) {
    Optional<AccessRole> role = AccessRole.findByUserName(row.fields().getFirst());
    if (role.isEmpty()
        || row.fields().size() != 2
        || !HASH.matcher(row.fields().get(1)).matches()) {
      // The line is not quoted: it may hold a password instead of a hash.
      throw ConfigException.atLine(
          file,
          row.lineNumber(),
          "expected readonly, application or administrator, then a SHA-256 hash in hexadecimal");
    }
    return new Entry(role.get(), row.fields().get(1).toLowerCase(Locale.ROOT));
  }

  private static byte[] hashPassword(byte[] password) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(password);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK provides SHA-256", e);
    }
  }
}
