package io.rejoindb.admin.protocol;

/** The paths and headers of the HTTP port. */
public final class Endpoints {
  public static final String STATUS = "/v1/status";
  public static final String EVENTS = "/v1/events";
  public static final String SLOT_TRAFFIC = "/v1/slot-traffic";
  public static final String SLOT_SIZES = "/v1/slot-sizes";

  /** Followed by an action's name, with the query parameter {@link #GROUP_PARAMETER}. */
  public static final String ACTION_PREFIX = "/v1/actions/";

  /** A POST that appends a digest marker, or with {@link #INDEX_PARAMETER} reports its digest. */
  public static final String DIGEST = "/v1/digest";

  public static final String METRICS = "/metrics";
  public static final String STARTED_PROBE = "/probes/started";
  public static final String READY_PROBE = "/probes/ready";
  public static final String SAFE_TO_STOP_PROBE = "/probes/safe-to-stop";

  /** Asks the leader of a group whether it can do without a member. */
  public static final String SPARE_PROBE = "/probes/spare";

  public static final String GROUP_PARAMETER = "group";
  public static final String INDEX_PARAMETER = "index";
  public static final String MEMBER_PARAMETER = "member";

  /** Addresses are recycled, so a request names its target, and any other process refuses it. */
  public static final String CLUSTER_HEADER = "Rejoindb-Cluster";

  public static final String MEMBER_HEADER = "Rejoindb-Member";

  private Endpoints() {}
}
