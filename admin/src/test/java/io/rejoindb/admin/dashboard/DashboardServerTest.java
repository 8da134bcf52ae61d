package io.rejoindb.admin.dashboard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.FakeCluster;
import io.rejoindb.admin.FakeProcess;
import io.rejoindb.admin.protocol.ProcessStatus;
import io.rejoindb.admin.protocol.RecentEvents;
import io.rejoindb.admin.status.StatusFailure;
import io.rejoindb.config.AccessRole;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.Role;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.Base64;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DashboardServerTest {
  private static final InetSocketAddress ANY_LOOPBACK_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  @TempDir Path directory;

  @Test
  void leadsFromTheOverviewToTheCauseWithAUrlForEachView() throws Exception {
    FakeCluster cluster = createTroubledCluster();
    try (DashboardServer server = new DashboardServer(cluster.client, ANY_LOOPBACK_PORT);
        Browser browser = openBrowser(server, "")) {
      assertThat(browser.waitForText(".legend", "healthy"))
          .contains("1 unavailable", "1 slow member");
      browser.clickElement("#problems + a");
      assertThat(browser.waitForText("#problems", "learner"))
          .containsSubsequence(
              "waits for orders-342-2",
              "its syncs take 90 ms",
              "orders-217-1",
              "orders-witness-0, orders-342-2 on 127.0.0.1 (51 groups)",
              "orders-58-4")
          .containsOnlyOnce("orders-witness-0");

      browser.clickElement("th a[href*='sort=writes']");
      browser.waitForText(".ranking tbody", "^Group 399.*orders-399-0.*3 ms.*3,000");
      browser.clickElement("th a[href*='sort=write-p99']");
      browser.waitForText(".ranking tbody", "^Group 398.*80 ms");

      browser.typeText("#search", " Orders-217-3");
      browser.waitForText("h2", "^1 match");
      assertThat(browser.evaluateScript("location.hash")).isEqualTo("#search=+Orders-217-3");
      browser.clickElement(".members a[href='#group=217']");
      browser.waitForText(".events", "\\d{4}-\\d\\d-\\d\\d [\\d:]{8} UTC.*joined empty");
      assertThat(browser.waitForText(".members", "38,000 behind")).contains("<b>notes</b>");

      browser.setWidth(360);
      assertThat(browser.evaluateScript("document.querySelector('td.text').clientWidth"))
          .asInt()
          .isGreaterThan(280);
      assertThat(
              browser.evaluateScript(
                  "[...document.querySelectorAll('html, section')].some(box => box.scrollWidth > box.clientWidth)"))
          .isEqualTo("false");
    }
  }

  @Test
  void losesItsColorsWhileItsServerHangs() throws Exception {
    FakeCluster cluster = FakeCluster.createHealthy(directory, 1);
    CompletableFuture<Boolean> resumption = new CompletableFuture<>();
    try (DashboardServer server = new DashboardServer(cluster.client, ANY_LOOPBACK_PORT);
        Browser browser = openBrowser(server, "#group=0");
        AutoCloseable _ = () -> resumption.complete(true)) {
      browser.waitForText("h2", "healthy");

      cluster.onObserve = _ -> resumption.join();
      browser.waitForText("body", "Out of date");
      assertThat(browser.evaluateScript("getComputedStyle(document.querySelector('main')).filter"))
          .isEqualTo("grayscale(1)");

      resumption.complete(true);
      browser.waitForText("body", "^RejoinDB");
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

      String newPassword = "n".repeat(32);
      byte[] hash = MessageDigest.getInstance("SHA-256").digest(newPassword.getBytes(UTF_8));
      Files.writeString(
          cluster.config.getSecrets().getPasswordHashesFile(),
          "readonly " + HexFormat.of().formatHex(hash));
      assertThat(requestStatusCode(server, "GET", credentials)).isEqualTo(401);
      assertThat(requestStatusCode(server, "GET", "readonly:" + newPassword)).isEqualTo(200);
    }
  }

  @Test
  void followsAddedAndRemovedGroups() throws Exception {
    ClusterLayout initial = new ClusterLayout("orders", 2, 5, 1);
    FakeCluster cluster = FakeCluster.createHealthy(directory, 2);
    try (DashboardServer server = new DashboardServer(cluster.client, ANY_LOOPBACK_PORT);
        Browser browser = openBrowser(server, "")) {
      browser.waitForText("body", "2 of 2");

      cluster.config.writeLayout(initial.withAddedGroups(1));
      browser.waitForText("body", "2 of 3");

      cluster.config.writeLayout(initial.withAddedGroups(1).withoutGroup(new GroupId(2)));
      browser.waitForText("body", "2 of 2");
    }
  }

  @Test
  void opensAGroupAtTheTopOfThePage() throws Exception {
    FakeCluster cluster = FakeCluster.createHealthy(directory, 30);
    try (DashboardServer server = new DashboardServer(cluster.client, ANY_LOOPBACK_PORT);
        Browser browser = openBrowser(server, "")) {
      browser.setWidth(360);
      browser.waitForText("body", "30 of 30");
      browser.evaluateScript("document.body.style.minHeight = '3000px', scrollTo(0, 500)");
      assertThat(browser.evaluateScript("scrollY")).isEqualTo("500");

      browser.clickElement("#tiles a[href='#group=7']");

      browser.waitForText("h2", "Group 7");
      assertThat(browser.evaluateScript("scrollY")).isEqualTo("0");
    }
  }

  @Test
  void namesTheAddressThatIsInUse() throws Exception {
    FakeCluster cluster = FakeCluster.createHealthy(directory, 1);
    try (DashboardServer server = new DashboardServer(cluster.client, ANY_LOOPBACK_PORT)) {
      var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), server.getPort());

      assertThatThrownBy(() -> new DashboardServer(cluster.client, address).close())
          .isInstanceOf(AdminException.class)
          .hasMessageContainingAll(":" + server.getPort(), "--listen");
    }
  }

  @Test
  void showsTheCommandThatDeclaresALoss() throws Exception {
    FakeCluster cluster = FakeCluster.createHealthy(directory, 1);
    cluster.loseQuorum(new GroupId(0), "orders-0-2");
    try (DashboardServer server = new DashboardServer(cluster.client, ANY_LOOPBACK_PORT);
        Browser browser = openBrowser(server, "#group=0")) {
      assertThat(browser.waitForText("body", "declare-lost"))
          .containsPattern("rejoindb declare-lost .*orders-0-2");
    }
  }

  @Test
  void showsNoZeroForAnUnmeasuredLatency() throws Exception {
    FakeCluster cluster = FakeCluster.createHealthy(directory, 1);
    cluster.reportSlowSyncs("orders-0-2", 5);

    try (DashboardServer server = new DashboardServer(cluster.client, ANY_LOOPBACK_PORT);
        Browser browser = openBrowser(server, "#group=0")) {
      assertThat(browser.waitForText("body", "90 ms")).doesNotContainPattern("(?<![0-9])0 ms");
    }
  }

  private FakeCluster createTroubledCluster() throws IOException {
    FakeCluster cluster = FakeCluster.createHealthy(directory, 400);
    cluster.loseQuorum(new GroupId(342), "orders-342-2");
    cluster.getProcess("orders-58-4").failureKind = StatusFailure.Kind.NO_ANSWER;
    cluster.stopProcess("orders-witness-0");
    cluster.reportSlowSyncs("orders-77-2", 5);
    cluster.reportWrites("orders-398-0", 100, 80);
    cluster.reportWrites("orders-399-0", 3_000, 3);
    cluster.getProcess("orders-131-3").restart();

    GroupId group = new GroupId(217);
    FakeProcess refused = cluster.getProcess("orders-217-1");
    refused.wipe();
    refused.state = ProcessStatus.State.REFUSED;
    refused.detail = "it holds the file <b>notes</b>";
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

  private Browser openBrowser(DashboardServer server, String fragment) throws IOException {
    Browser browser = new Browser(directory.resolve("browser"));
    browser.openPage("http://127.0.0.1:" + server.getPort() + "/" + fragment);
    return browser;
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
