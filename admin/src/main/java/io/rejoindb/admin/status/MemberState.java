package io.rejoindb.admin.status;

import com.google.gson.annotations.SerializedName;
import java.util.Locale;

/** The state of a member, as {@code status} shows it. */
public enum MemberState {
  @SerializedName("leader")
  LEADER,
  @SerializedName("follower")
  FOLLOWER,
  @SerializedName("learner")
  LEARNER,
  @SerializedName("unproven")
  UNPROVEN,
  @SerializedName("refused")
  REFUSED,
  @SerializedName("unreachable")
  UNREACHABLE;

  public boolean isProvenVoter() {
    return this == LEADER || this == FOLLOWER;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
