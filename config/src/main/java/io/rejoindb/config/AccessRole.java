package io.rejoindb.config;

import java.util.Arrays;
import java.util.Optional;

/** What an authenticated client may do. Each role includes the ones before it. */
public enum AccessRole {
  READ_ONLY("readonly"),
  APPLICATION("application"),
  ADMINISTRATOR("administrator");

  private final String userName;

  AccessRole(String userName) {
    this.userName = userName;
  }

  /** Returns the user name for {@code AUTH user password}. */
  public String getUserName() {
    return userName;
  }

  public boolean includes(AccessRole required) {
    return compareTo(required) >= 0;
  }

  public static Optional<AccessRole> findByUserName(String userName) {
    return Arrays.stream(values()).filter(role -> role.userName.equals(userName)).findFirst();
  }
}
