package io.rejoindb.admin.dashboard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.FakeCluster;
import io.rejoindb.admin.FakeProcess;
import io.rejoindb.admin.protocol.ProcessStatus;
import io.rejoindb.admin.protocol.RecentEvents;
import io.rejoindb.config.AccessRole;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.Role;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** With {@code -Dscreenshot=FILE} the browser test also saves the picture for the manual. */
class DashboardServerTest {
  private static final InetSocketAddress ANY_LOOPBACK_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  @TempDir Path directory;

  @Test
  void showsProblemsFirstAndTheSelectedGroupInABrowser() throws Exception {
    FakeCluster cluster = createTroubledCluster();
    try (DashboardServer server = new DashboardServer(cluster.client, ANY_LOOPBACK_PORT)) {
      String page = runBrowser(server, "#217", "--dump-dom");

      assertThat(page).contains("1 unavailable", "1 no spare voter", "2 degraded", "396 healthy");
      assertThat(page)
          .containsSubsequence(
              "waits for orders-342-2", "orders-217-1 refused", "orders-58-4 unreachable");
      assertThat(page.split("title=\"Group ", -1)).hasSize(401);
      assertThat(page)
          .containsSubsequence("id=\"group-title\">Group 217", "38,000 behind", "joined empty");
      String screenshotFile = System.getProperty("screenshot");
      if (screenshotFile != null) {
        runBrowser(server, "#217", "--screenshot=" + screenshotFile);
      }
    }
  }

  @Test
  void showsMarkupFromAReplicaAsText() throws Exception {
    FakeCluster cluster = FakeCluster.createHealthy(directory, 1);
    cluster.getProcess("orders-0-1").state = ProcessStatus.State.REFUSED;
    cluster.getProcess("orders-0-1").detail = "it holds the file <b>notes</b>";
    try (DashboardServer server = new DashboardServer(cluster.client, ANY_LOOPBACK_PORT)) {
      assertThat(runBrowser(server, "", "--dump-dom")).contains("&lt;b&gt;notes&lt;/b&gt;");
    }
  }

  @Test
  void asksForAPasswordIfTheClusterDoesAndAcceptsOnlyGet() throws Exception {
    FakeCluster cluster = FakeCluster.createHealthy(directory, 1);
    Path file = cluster.config.getFile();
    Files.writeString(
        file,
        Files.readString(file)
            .replace("# require_authentication = false", "require_authentication = true"));
    String credentials =
        "readonly:" + cluster.config.getSecrets().readPassword(AccessRole.READ_ONLY);
    try (var server =
        new DashboardServer(
            new AdminClient(ClusterConfig.load(file), cluster), ANY_LOOPBACK_PORT)) {
      assertThat(requestStatusCode(server, "GET", "readonly:wrong")).isEqualTo(401);
      assertThat(requestStatusCode(server, "GET", credentials)).isEqualTo(200);
      assertThat(requestStatusCode(server, "POST", credentials)).isEqualTo(405);
    }
  }

  private FakeCluster createTroubledCluster() throws IOException {
    FakeCluster cluster = FakeCluster.createHealthy(directory, 400);
    cluster.loseQuorum(new GroupId(342), "orders-342-2");
    cluster.getProcess("orders-58-4").running = false;
    cluster.getProcess("orders-131-3").restart();

    GroupId group = new GroupId(217);
    FakeProcess refused = cluster.getProcess("orders-217-1");
    refused.wipe();
    refused.state = ProcessStatus.State.REFUSED;
    refused.detail = "the volume belongs to orders-90-3";
    FakeProcess learner = cluster.getProcess("orders-217-3");
    learner.wipe();
    cluster.admit(group, learner.name, Role.LEARNER);
    learner.lastIndex = 62_000;
    cluster.events.add(
        new RecentEvents.Event(
            Instant.now().minusSeconds(95), null, "VOLUME_REFUSED", refused.name, refused.detail));
    cluster.events.add(
        new RecentEvents.Event(
            Instant.now().minusSeconds(40),
            group,
            "JOINED_EMPTY",
            learner.name,
            "admitted as a learner"));
    return cluster;
  }

  private String runBrowser(DashboardServer server, String fragment, String outputOption)
      throws Exception {
    boolean installed =
        Stream.of(System.getenv("PATH").split(":", -1))
            .anyMatch(entry -> Files.isExecutable(Path.of(entry, "chromium")));
    assumeTrue(installed || Boolean.parseBoolean(System.getenv("CI")), "chromium is not on PATH");
    List<String> command =
        new ArrayList<>(
            List.of(
                "chromium",
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--hide-scrollbars",
                "--window-size=1440,800",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--virtual-time-budget=1500",
                "--user-data-dir=" + directory.resolve("browser"),
                outputOption));
    if (System.getProperty("user.name").equals("root")) {
      command.add("--no-sandbox");
    }
    command.add("http://127.0.0.1:" + server.getPort() + "/" + fragment);
    Path output = directory.resolve("page.html");
    Process browser =
        new ProcessBuilder(command)
            .redirectOutput(output.toFile())
            .redirectError(Redirect.DISCARD)
            .start();
    try {
      assertThat(browser.waitFor(Duration.ofMinutes(2))).isTrue();
      return Files.readString(output);
    } finally {
      browser.destroy();
    }
  }

  private static int requestStatusCode(DashboardServer server, String method, String credentials)
      throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.getPort() + "/status"))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .header(
                "Authorization",
                "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8)))
            .build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    }
  }
}
