package io.rejoindb.resp;

import java.util.concurrent.TimeUnit;

/** The push messages with which a replica tells a router what becomes of its requests. */
public final class ProgressMessages {
  public static final String CAPABILITY = "progress-push";

  /** Precedes the execution of the connection's first request. */
  public static final Reply SERVING = Reply.bulk("serving");

  /** The oldest unanswered request is slow, so the router should send the later ones elsewhere. */
  public static final Reply RUNNING = Reply.bulk("running");

  /** How long a request may delay the later ones of its connection. */
  public static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The interval at which {@link #RUNNING} is repeated. */
  public static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private ProgressMessages() {}
}
