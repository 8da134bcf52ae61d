package io.rejoindb.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.rejoindb.admin.protocol.Json;

/** The response to an {@link HttpCall}. */
public record HttpResult(HttpResponseStatus status, String contentType, String body) {
  public static HttpResult ofText(HttpResponseStatus status, String text) {
    return new HttpResult(status, "text/plain; charset=utf-8", text + "\n");
  }

  public static HttpResult ofJson(Object value) {
    return new HttpResult(HttpResponseStatus.OK, "application/json", Json.format(value) + "\n");
  }

  public static HttpResult ofProbe(boolean passed, String reason) {
    return ofText(passed ? HttpResponseStatus.OK : HttpResponseStatus.SERVICE_UNAVAILABLE, reason);
  }
}
