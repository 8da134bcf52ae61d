package io.rejoindb.testbed.load;

import java.util.Locale;

/** How requests are spread over the keys. */
public enum KeyDistribution {
  UNIFORM,
  /** The key of rank r gets a share proportional to r to the power of minus the Zipf exponent. */
  ZIPF,
  /** One key gets half of the requests; the rest are uniform. */
  HOT_KEY,
  /** Group 0 gets 20 times the requests of each other group; within a group, as {@link #ZIPF}. */
  HOT_GROUP;

  public static final int HOT_GROUP_WEIGHT = 20;

  /** Returns the name on the command line, such as {@code hot-key}. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
