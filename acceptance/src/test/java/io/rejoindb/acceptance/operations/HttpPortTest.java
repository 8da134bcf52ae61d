package io.rejoindb.acceptance.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.admin.HttpTransport;
import io.rejoindb.admin.HttpTransport.Response;
import io.rejoindb.admin.protocol.Endpoints;
import io.rejoindb.admin.status.Observation;
import io.rejoindb.config.AccessRole;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.cluster.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The HTTP port of real processes. */
class HttpPortTest {
  private static final GroupId GROUP = new GroupId(0);
  private static final MemberName MEMBER = new MemberName("orders-0-0");
  private static final String FORCE_RECOVER = "/v1/actions/force-recover?group=0";
  private static final String FORCE_RECOVER_BODY = "{\"accept_data_loss\": true}";

  @RegisterExtension final Clusters clusters = new Clusters();
  private LocalCluster cluster;

  @Test
  void aSingleReplicaCountsAsStartedAndGuardsItsAdministration() throws Exception {
    cluster = clusters.create(Clusters.createLayout(1, 0), 0, Map.of());
    cluster.start(MEMBER).waitForEvent("RECOVERY_WAITING", LocalCluster.TIMEOUT);
    Conditions.waitUntil("the HTTP port of " + MEMBER, this::isHttpPortOpen);
    String administrator = readPassword(AccessRole.ADMINISTRATOR);

    assertThat(get(MEMBER, Endpoints.STARTED_PROBE).statusCode()).isEqualTo(200);
    assertThat(get(MEMBER, Endpoints.READY_PROBE).statusCode()).isEqualTo(503);
    assertThat(get(MEMBER, Endpoints.SAFE_TO_STOP_PROBE).statusCode()).isEqualTo(503);
    assertThat(get(MEMBER, Endpoints.STATUS).statusCode()).isEqualTo(403);
    assertThat(send(FORCE_RECOVER, "wrong", FORCE_RECOVER_BODY).statusCode()).isEqualTo(403);
    assertThat(
            send(FORCE_RECOVER, readPassword(AccessRole.APPLICATION), FORCE_RECOVER_BODY)
                .statusCode())
        .isEqualTo(403);
    assertThat(send(FORCE_RECOVER, administrator, null).statusCode()).isEqualTo(405);
    for (String body : List.of("", "{", "[]", "{}", "{\"history_id\": \"x\"}")) {
      assertThat(send("/v1/actions/install-plan?group=0", administrator, body).statusCode())
          .as(body)
          .isEqualTo(400);
    }
    assertThat(
            send("/v1/actions/force-recover?group=9", administrator, FORCE_RECOVER_BODY)
                .statusCode())
        .isEqualTo(400);
    assertThat(cluster.getProcess(MEMBER).readLog()).doesNotContain("ADMINISTRATOR_ACTION");

    assertThat(send(FORCE_RECOVER, administrator, FORCE_RECOVER_BODY).body())
        .contains("\"accepted\":false");
    cluster.getProcess(MEMBER).waitForEvent("ADMINISTRATOR_ACTION", LocalCluster.TIMEOUT);
    assertThat(cluster.getProcess(MEMBER).readLog())
        .containsPattern("ForceRecover.* from /127.0.0.1:.* rejected");
    assertThat(
            cluster.getProcess(MEMBER).readLog()
                + send(Endpoints.STATUS, administrator, null).body()
                + get(MEMBER, Endpoints.METRICS).body())
        .doesNotContain(
            administrator, cluster.getConfig().getSecrets().readClusterSecrets().getFirst());

    Observation misdirected =
        cluster
            .getAdmin()
            .getGateway()
            .observe(new MemberName("orders-0-1"), cluster.getAddresses().getAddress(MEMBER));
    assertThat(misdirected.status()).isNull();
  }

  @Test
  void theProbeTheCommandAndTheMetricsAgreeOnSpareVoters() throws Exception {
    cluster = clusters.start(1, 1);
    MemberName witness = cluster.getLayout().getAllWitnesses().getFirst();
    cluster.waitUntilHealthy();
    for (MemberName name : List.of(MEMBER, witness)) {
      waitForResponse(name, Endpoints.READY_PROBE, Response::isOk);
      waitForResponse(name, Endpoints.SAFE_TO_STOP_PROBE, Response::isOk);
    }

    cluster.getProcess(new MemberName("orders-0-4")).kill();

    waitForResponse(
        MEMBER,
        Endpoints.SAFE_TO_STOP_PROBE,
        response -> response.body().contains("last spare voter"));
    assertThat(get(witness, Endpoints.SAFE_TO_STOP_PROBE).statusCode()).isEqualTo(503);
    assertThat(
            Cli.run("safe-to-stop", "--config", cluster.getConfig().getFile(), MEMBER).exitCode())
        .isEqualTo(1);
    Conditions.waitUntil(
        "the leader's metrics",
        () ->
            get(cluster.waitForLeader(GROUP), Endpoints.METRICS)
                .body()
                .lines()
                .anyMatch(line -> line.matches("rejoindb_spare_voters.* 1\\.0")));
    assertThat(get(MEMBER, Endpoints.METRICS).body())
        .containsPattern("rejoindb_syncs_total.* [1-9]")
        .containsPattern("rejoindb_gossip_sent_bytes_total.* [1-9]")
        .containsPattern("rejoindb_gossip_received_bytes_total.* [1-9]")
        .containsPattern("rejoindb_connections.*purpose=\"consensus\".* [1-9]")
        .containsPattern("rejoindb_connections.*purpose=\"client\"")
        .contains("rejoindb_write_seconds_bucket");
  }

  private void waitForResponse(MemberName name, String path, Predicate<Response> condition) {
    Conditions.waitUntil(path + " of " + name, () -> condition.test(get(name, path)));
  }

  private String readPassword(AccessRole role) {
    return cluster.getConfig().getSecrets().readPassword(role);
  }

  private Response get(MemberName name, String path) {
    return sendTo(name, new HttpTransport.Request(path, null, null, LocalCluster.TIMEOUT));
  }

  private Response send(String path, String password, String body) {
    return sendTo(MEMBER, new HttpTransport.Request(path, password, body, LocalCluster.TIMEOUT));
  }

  private Response sendTo(MemberName name, HttpTransport.Request request) {
    try {
      return new HttpTransport(cluster.getConfig())
          .send(name, cluster.getAddresses().getAddress(name), request);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The HTTP port may open after the core has started. */
  private boolean isHttpPortOpen() {
    try {
      get(MEMBER, Endpoints.STARTED_PROBE);
      return true;
    } catch (UncheckedIOException _) {
      return false;
    }
  }
}
