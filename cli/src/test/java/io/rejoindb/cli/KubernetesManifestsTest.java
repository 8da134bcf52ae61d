package io.rejoindb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.cli.setup.KubernetesManifests;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.ConfigCreator;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KubernetesManifestsTest {
  private static final Pattern STATEFUL_SET =
      Pattern.compile("(?s)StatefulSet\\nmetadata: \\{name: \"([^\"]+)\".*?replicas: (\\d+)");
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

  private List<MemberName> listPods(ClusterLayout layout) throws IOException {
    Map<String, Object> settings =
        Map.of(
            "addresses.file", "",
            "addresses.template", "{name}.rejoindb.shop.svc.cluster.local:7000");
    ClusterConfig config = ConfigCreator.createCluster(directory, layout, Map.of(), settings);
    String manifests =
        new KubernetesManifests(config, "rejoindb")
            .formatCluster(new KubernetesManifests.Resources("1", "1Gi", "1Gi"), "zone-d", null);
    return STATEFUL_SET
        .matcher(manifests)
        .results()
        .flatMap(match ->
            IntStream.range(0, Integer.parseInt(match.group(2)))
                .mapToObj(ordinal -> new MemberName(match.group(1) + "-" + ordinal)))
        .toList();
  }
}
