package io.rejoindb.gateway.process;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.prometheus.metrics.model.snapshots.Labels;
import io.rejoindb.admin.protocol.Endpoints;
import io.rejoindb.admin.protocol.ProcessFault;
import io.rejoindb.connection.session.ConnectionContext;
import io.rejoindb.http.HttpCall;
import io.rejoindb.http.HttpResult;
import io.rejoindb.http.MetricSet;
import io.rejoindb.transport.TransportSecurity;
import java.util.function.BooleanSupplier;

/** Answers the probes and scrapes of a gateway. They need no password, and reveal only counts. */
record GatewayHttpRouter(
    ConnectionContext context,
    TransportSecurity security,
    BooleanSupplier isStopping,
    BooleanSupplier hasFailedReload) {
  private static final Labels LABELS = Labels.of("role", "gateway");

  HttpResult route(HttpCall call) {
    if (!call.method().equals(HttpMethod.GET)) {
      return HttpResult.ofText(HttpResponseStatus.METHOD_NOT_ALLOWED, "expected GET");
    }
    return switch (call.uri().rawPath()) {
      case Endpoints.STARTED_PROBE -> HttpResult.ofProbe(true, "started");
      // It ignores the groups: one without a leader must not take all gateways out of service.
      case Endpoints.READY_PROBE ->
          isStopping.getAsBoolean()
              ? HttpResult.ofProbe(false, "stopping")
              : HttpResult.ofProbe(true, "accepting connections");
      case Endpoints.METRICS -> collectMetrics();
      default -> HttpResult.ofText(HttpResponseStatus.NOT_FOUND, "no such path");
    };
  }

  private HttpResult collectMetrics() {
    MetricSet samples = new MetricSet();
    samples.addClientMetrics(LABELS, context.loops().sumMetrics());
    samples.addGauge(
        "gateway_connections",
        "Open client connections.",
        LABELS,
        context.loops().getConnectionCount());
    samples.addGauge(
        "gateway_connection_limit",
        "The most client connections.",
        LABELS,
        context.options().maxConnectionCount());
    samples.addGauge(
        "gateway_buffered_bytes",
        "Memory for requests and replies, beyond each connection's allowance.",
        LABELS,
        context.memoryBudget().getReservedBytes());
    samples.addGauge(
        "gateway_buffer_limit_bytes",
        "The limit of that memory.",
        LABELS,
        context.memoryBudget().getLimitBytes());
    samples.addFault(LABELS, ProcessFault.Kind.FAILED_RELOAD, hasFailedReload.getAsBoolean());
    security
        .findCertificateExpiryTime()
        .ifPresent(time ->
            samples.addGauge(
                "certificate_expiry_time_seconds",
                "When the TLS certificate in use, or one of its issuers, expires, since the epoch.",
                LABELS,
                time.getEpochSecond()));
    return samples.createResult();
  }
}
