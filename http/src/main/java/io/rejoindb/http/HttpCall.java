package io.rejoindb.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.rejoindb.admin.protocol.Endpoints;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogIndex;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A complete request, detached from its connection's buffers. */
public record HttpCall(
    HttpMethod method,
    QueryStringDecoder uri,
    HttpHeaders headers,
    String body,
    String remoteAddress) {
  private static final String BEARER_PREFIX = "Bearer ";

  public String getParameter(String name) {
    List<String> values = uri.parameters().getOrDefault(name, List.of());
    if (values.size() != 1) {
      throw new IllegalArgumentException("expected the query parameter " + name + " once");
    }
    return values.getFirst();
  }

  public GroupId getGroup() {
    return new GroupId(Integer.parseInt(getParameter(Endpoints.GROUP_PARAMETER)));
  }

  public @Nullable LogIndex findIndex() {
    return uri.parameters().containsKey(Endpoints.INDEX_PARAMETER)
        ? new LogIndex(Long.parseLong(getParameter(Endpoints.INDEX_PARAMETER)))
        : null;
  }

  public Optional<byte[]> findPassword() {
    return Optional.ofNullable(headers.get(HttpHeaderNames.AUTHORIZATION))
        .filter(value -> value.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length()))
        .map(value -> value.substring(BEARER_PREFIX.length()).strip().getBytes(UTF_8));
  }
}
