package io.rejoindb.connection.session;

import io.rejoindb.config.PasswordHashes;
import org.jspecify.annotations.Nullable;

/** A password that was accepted. Instances are equal if the same line of hashes accepted them. */
public final class Credential {
  private final PasswordHashes.Entry entry;
  private final byte[] password;

  Credential(PasswordHashes.Entry entry, byte[] password) {
    this.entry = entry;
    this.password = password;
  }

  public String getUserName() {
    return entry.role().getUserName();
  }

  public byte[] getPassword() {
    return password.clone();
  }

  public boolean isRevoked(PasswordHashes hashes) {
    return !hashes.contains(entry);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Credential credential && entry.equals(credential.entry);
  }

  @Override
  public int hashCode() {
    return entry.hashCode();
  }
}
