package io.rejoindb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.cli.setup.KubernetesManifests;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.ConfigCreator;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class KubernetesManifestsTest {
  private static final Pattern STATEFUL_SET =
      Pattern.compile("(?s)StatefulSet\\nmetadata: \\{name: \"([^\"]+)\".*?replicas: (\\d+)");
  private static final Pattern DOCUMENT_SEPARATOR = Pattern.compile("(?m)^---$");
  private static final ClusterLayout LAYOUT =
      new ClusterLayout("orders", 1, 3, 1).withAddedGroups(1).withAddedGroups(1);

  @TempDir Path directory;

  @Test
  void everyPodIsAProcessAfterTwoAdditions() throws IOException {
    assertThat(listPods(LAYOUT)).hasSameElementsAs(LAYOUT.getAllProcesses());
  }

  @Test
  void everyPodIsAProcessOrAnIdleWitnessAfterTheRemovalOfTheFirstAddition() throws IOException {
    ClusterLayout layout = LAYOUT.withoutGroup(new GroupId(1));

    assertThat(listPods(layout))
        .filteredOn(pod -> !layout.isIdleWitness(pod))
        .hasSameElementsAs(layout.getAllProcesses());
  }

  @Test
  void someServiceSelectsReplicasButNoWitness() throws IOException {
    String manifests = formatCluster(LAYOUT, "rejoindb", "1Gi");
    List<String> replicaLabels = listPodLabels(manifests, "orders-0");
    List<String> witnessLabels = listPodLabels(manifests, "orders-witness");

    assertThat(listServiceSelectors(manifests))
        .anyMatch(
            labels -> replicaLabels.containsAll(labels) && !witnessLabels.containsAll(labels));
  }

  @Test
  @ExpectedToFail(
      value = "The service of the DNS names must also select the pods of release 0.2.0",
      withExceptions = AssertionError.class)
  void noServiceSelectsPodsOfAnotherCluster() throws IOException {
    String otherManifests = formatCluster(new ClusterLayout("carts", 1, 3, 1), "carts", "1Gi");
    List<String> otherLabels = listPodLabels(otherManifests, "carts-0");

    assertThat(listServiceSelectors(formatCluster(LAYOUT, "rejoindb", "1Gi")))
        .noneMatch(otherLabels::containsAll);
  }

  @Test
  void seedServiceSelectsNoPodOfAnotherCluster() throws IOException {
    String otherManifests = formatCluster(new ClusterLayout("carts", 1, 3, 1), "carts", "1Gi");
    List<String> otherLabels = listPodLabels(otherManifests, "carts-0");

    List<String> selector =
        listServiceSelectors(formatCluster(LAYOUT, "rejoindb", "1Gi")).getLast();

    assertThat(otherLabels.containsAll(selector)).isFalse();
  }

  @Test
  void podsOfTheEarlierReleaseKeepTheirDnsNames() throws IOException {
    assertThat(listServiceSelectors(formatCluster(LAYOUT, "rejoindb", "1Gi")).getFirst())
        .containsExactly("app.kubernetes.io/name: rejoindb");
  }

  @Test
  @ExpectedToFail(
      value = "The size is in volumeClaimTemplates, which the API server keeps immutable",
      withExceptions = AssertionError.class)
  void changedStorageChangesNoImmutableField() throws IOException {
    String before = formatCluster(LAYOUT, "rejoindb", "1Gi");
    String after = formatCluster(LAYOUT, "rejoindb", "2Gi");

    assertThat(listBlockLines(findStatefulSet(after, "orders-0"), "  volumeClaimTemplates:"))
        .isEqualTo(listBlockLines(findStatefulSet(before, "orders-0"), "  volumeClaimTemplates:"));
  }

  @Test
  @ExpectedToFail(
      value = "The pods have the default restart policy, Always",
      withExceptions = AssertionError.class)
  void containerHasARestartRuleForExitCodeFive() throws IOException {
    assertThat(findStatefulSet(formatCluster(LAYOUT, "rejoindb", "1Gi"), "orders-0"))
        .containsPattern("(?s)restartPolicyRules:.*exitCodes:.*\\[5]");
  }

  @Test
  void refusesPlainTextThatWasNotChosen() throws IOException {
    Map<String, Object> settings =
        Map.of("addresses.file", "", "addresses.template", "{name}.db.shop.svc.cluster.local:7000");
    ClusterConfig config = ConfigCreator.createCluster(directory, LAYOUT, Map.of(), settings);

    assertThatThrownBy(() -> new KubernetesManifests(config, "rejoindb"))
        .hasMessageContainingAll("enabled = true", "enabled = false");
  }

  @Test
  void prometheusDiscoversThePods() throws IOException {
    assertThat(formatCluster(LAYOUT, "rejoindb", "1Gi"))
        .containsAnyOf("prometheus.io/scrape", "kind: PodMonitor", "kind: ServiceMonitor");
  }

  private static List<List<String>> listServiceSelectors(String manifests) {
    return splitDocuments(manifests)
        .filter(document -> document.contains("\nkind: Service\n"))
        .map(service -> listBlockLines(service, "  selector:"))
        .toList();
  }

  private static List<String> listPodLabels(String manifests, String setName) {
    return listBlockLines(findStatefulSet(manifests, setName), "      labels:");
  }

  private static String findStatefulSet(String manifests, String name) {
    return splitDocuments(manifests)
        .filter(document -> document.contains("StatefulSet\nmetadata: {name: \"" + name + "\""))
        .findFirst()
        .orElseThrow();
  }

  private static Stream<String> splitDocuments(String manifests) {
    return DOCUMENT_SEPARATOR.splitAsStream(manifests);
  }

  /** Returns the lines that are nested in {@code keyLine}, without their indentation. */
  private static List<String> listBlockLines(String document, String keyLine) {
    String indentation = " ".repeat(keyLine.length() - keyLine.stripLeading().length() + 1);
    return document
        .lines()
        .dropWhile(line -> !line.equals(keyLine))
        .skip(1)
        .takeWhile(line -> line.startsWith(indentation))
        .map(String::strip)
        .toList();
  }

  private String formatCluster(ClusterLayout layout, String serviceName, String storage)
      throws IOException {
    Map<String, Object> settings =
        Map.of(
            "tls.enabled",
            false,
            "addresses.file",
            "",
            "addresses.template",
            "{name}." + serviceName + ".shop.svc.cluster.local:7000");
    Path configDirectory = Files.createTempDirectory(directory, "config");
    ClusterConfig config = ConfigCreator.createCluster(configDirectory, layout, Map.of(), settings);
    return new KubernetesManifests(config, "rejoindb")
        .formatCluster(new KubernetesManifests.Resources("1", "1Gi", storage), "zone-d", null);
  }

  private List<MemberName> listPods(ClusterLayout layout) throws IOException {
    return STATEFUL_SET
        .matcher(formatCluster(layout, "rejoindb", "1Gi"))
        .results()
        .flatMap(match ->
            IntStream.range(0, Integer.parseInt(match.group(2)))
                .mapToObj(ordinal -> new MemberName(match.group(1) + "-" + ordinal)))
        .toList();
  }
}
