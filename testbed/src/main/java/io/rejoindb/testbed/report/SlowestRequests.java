package io.rejoindb.testbed.report;

import java.time.Instant;

/** The highest latencies of a group around {@code time}. A failed request is infinitely slow. */
public record SlowestRequests(int group, Instant time, double writeMillis, double readMillis) {}
