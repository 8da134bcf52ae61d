package io.rejoindb.testbed.load;

/** How requests are spread over the keys. */
public enum KeyDistribution {
  UNIFORM,
  /** The key of rank r gets a share proportional to r to the power of minus the Zipf exponent. */
  ZIPF,
  /** One key gets half of the requests; the rest are uniform. */
  HOT_KEY,
  /** Group 0 gets 20 times the requests of each other group; within a group, as {@link #ZIPF}. */
  HOT_GROUP
}
