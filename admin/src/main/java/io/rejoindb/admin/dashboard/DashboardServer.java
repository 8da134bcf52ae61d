package io.rejoindb.admin.dashboard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.gson.JsonObject;
import com.sun.net.httpserver.BasicAuthenticator;
import com.sun.net.httpserver.HttpContext;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.Parallel;
import io.rejoindb.admin.protocol.Json;
import io.rejoindb.admin.protocol.RecentEvents;
import io.rejoindb.admin.status.ClusterStatus;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.admin.status.MemberState;
import io.rejoindb.admin.status.MemberStatus;
import io.rejoindb.admin.status.StatusText;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.RereadValue;
import java.io.IOException;
import java.io.InputStream;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Serves the page and its data. However many browsers ask, the cluster is surveyed once a second.
 */
public final class DashboardServer implements AutoCloseable {
  private static final Duration STATUS_LIFETIME = Duration.ofSeconds(1);
  private static final int MAX_EVENT_COUNT = 40;
  private static final Pattern EVENTS_PATH = Pattern.compile("/groups/([0-9]{1,5})/events");
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("(localhost|127[.0-9]+|\\[::1])(:[0-9]+)?", Pattern.CASE_INSENSITIVE);

  private record Content(int statusCode, String type, String text) {}

  private final AdminClient client;
  private final HttpServer server;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final boolean authenticationRequired;
  private @Nullable ClusterStatus cachedStatus;
  private long cachedAtNanos;

  public DashboardServer(AdminClient client, InetSocketAddress address) throws IOException {
    this.client = client;
    if (!address.getAddress().isLoopbackAddress()) {
      client.getConfig().requireTlsChoice("a dashboard beyond loopback");
    }
    authenticationRequired =
        client.getConfig().isAuthenticationRequired(address.getAddress().isLoopbackAddress());
    BasicAuthenticator authenticator =
        authenticationRequired ? createAuthenticator(client.getConfig()) : null;
    server = bindServer(address);
    server.setExecutor(executor);
    HttpContext context = server.createContext("/", this::handleExchange);
    context.setAuthenticator(authenticator);
    server.start();
  }

  public int getPort() {
    return server.getAddress().getPort();
  }

  @Override
  public void close() {
    server.stop(0);
    executor.close();
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      Content content = createContent(exchange);
      byte[] body = content.text().getBytes(UTF_8);
      var headers = exchange.getResponseHeaders();
      headers.set("Content-Type", content.type() + "; charset=utf-8");
      headers.set(
          "Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'");
      headers.set("X-Content-Type-Options", "nosniff");
      headers.set("Cache-Control", "no-store");
      exchange.sendResponseHeaders(content.statusCode(), body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private Content createContent(HttpExchange exchange) throws IOException {
    String host = Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst("Host"), "");
    // Without a password, a page of another site could read this one through DNS rebinding.
    if (!authenticationRequired && !LOOPBACK_HOST.matcher(host).matches()) {
      return new Content(403, "text/plain", "expected a loopback address in the Host header");
    }
    if (!exchange.getRequestMethod().equals("GET")) {
      return new Content(405, "text/plain", "the dashboard is read-only");
    }
    try {
      return routePath(exchange.getRequestURI().getPath());
    } catch (ConfigException e) {
      return new Content(503, "text/plain", String.valueOf(e.getMessage()));
    }
  }

  private Content routePath(String path) throws IOException {
    Matcher eventsPath = EVENTS_PATH.matcher(path);
    if (eventsPath.matches()) {
      return getStatus().groups().stream()
          .filter(group -> group.id().toString().equals(eventsPath.group(1)))
          .findFirst()
          .map(group -> new Content(200, "application/json", Json.format(fetchEvents(group))))
          .orElseGet(() -> new Content(404, "text/plain", "no such group"));
    }
    return switch (path) {
      case "/" -> readResource("index.html", "text/html");
      case "/dashboard.js",
          "/elements.js",
          "/formats.js",
          "/groups.js",
          "/members.js",
          "/overview.js" ->
          readResource(path.substring(1), "text/javascript");
      case "/dashboard.css" -> readResource("dashboard.css", "text/css");
      case "/status" -> new Content(200, "application/json", formatStatus(getStatus()));
      default -> new Content(404, "text/plain", "no such path");
    };
  }

  /** Adds to each group the command that {@code status} prints below all groups. */
  private String formatStatus(ClusterStatus status) {
    JsonObject json = Json.parse(Json.format(status), JsonObject.class);
    String configArgument = client.getConfig().getFile().toString();
    for (int index = 0; index < status.groups().size(); index++) {
      json.getAsJsonArray("groups")
          .get(index)
          .getAsJsonObject()
          .addProperty(
              "loss_advice",
              StatusText.formatLossAdvice(status.groups().get(index), configArgument));
    }
    return Json.format(json);
  }

  private synchronized ClusterStatus getStatus() {
    if (cachedStatus == null || System.nanoTime() - cachedAtNanos > STATUS_LIFETIME.toNanos()) {
      cachedStatus = client.withCurrentLayout().getStatus();
      cachedAtNanos = System.nanoTime();
    }
    return cachedStatus;
  }

  /** Merges the events of the group's reachable members, newest first. */
  private List<RecentEvents.Event> fetchEvents(GroupStatus group) {
    List<MemberStatus> reachable =
        group.members().stream()
            .filter(member -> member.state() != MemberState.UNREACHABLE)
            .toList();
    return Parallel.map(
            reachable,
            member ->
                client.getGateway().fetchEvents(member.name(), requireNonNull(member.address())))
        .stream()
        .flatMap(List::stream)
        .filter(event -> event.group() == null || event.group().equals(group.id()))
        .sorted(Comparator.comparing(RecentEvents.Event::time).reversed())
        .limit(MAX_EVENT_COUNT)
        .toList();
  }

  private static HttpServer bindServer(InetSocketAddress address) throws IOException {
    try {
      return HttpServer.create(address, 0);
    } catch (BindException e) {
      throw new AdminException(
          "cannot listen on %s:%d: %s. Choose another address with --listen."
              .formatted(address.getHostString(), address.getPort(), e.getMessage()),
          e);
    }
  }

  private static Content readResource(String name, String type) throws IOException {
    try (InputStream input = requireNonNull(DashboardServer.class.getResourceAsStream(name))) {
      return new Content(200, type, new String(input.readAllBytes(), UTF_8));
    }
  }

  private static BasicAuthenticator createAuthenticator(ClusterConfig config) {
    var passwordHashes = new RereadValue<>(config.getSecrets()::readPasswordHashes);
    return new BasicAuthenticator("RejoinDB", UTF_8) {
      @Override
      public boolean checkCredentials(String userName, String password) {
        return passwordHashes
            .readValue()
            .authenticate(userName, password.getBytes(UTF_8))
            .isPresent();
      }
    };
  }
}
