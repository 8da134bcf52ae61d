package io.rejoindb.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementTest {
  private static final ClusterLayout LAYOUT = new ClusterLayout("orders", 400, 5, 1);

  @Test
  void putsTheWitnessInTheZoneThatHasOneDataMember() {
    Placement placement = Placement.compute(LAYOUT, createMachines(600, 3), 7000);

    for (GroupId group : LAYOUT.getGroups()) {
      List<Address> addresses =
          LAYOUT.getMembers(group).stream().map(placement.addresses()::get).toList();
      String witnessZone =
          getZone(placement.addresses().get(LAYOUT.getWitnesses(group).getFirst()));
      assertThat(addresses).filteredOn(address -> getZone(address).equals(witnessZone)).hasSize(1);
      assertThat(addresses).extracting(Address::host).doesNotHaveDuplicates();
    }
    assertThat(placement.zoneRiskGroups()).isEmpty();
    assertThat(placement.machineRiskGroups()).isEmpty();
  }

  @Test
  void balancesMachinesAndNeverReusesAPort() {
    Map<MemberName, Address> addresses =
        Placement.compute(LAYOUT, createMachines(600, 3), 7000).addresses();
    Map<String, Long> processCounts =
        new HashMap<>(
            addresses.values().stream()
                .collect(Collectors.groupingBy(Address::host, Collectors.counting())));

    assertThat(addresses.values()).hasSize(2_008).doesNotHaveDuplicates();
    assertThat(processCounts).hasSize(600);
    for (MemberName witness : LAYOUT.getAllWitnesses()) {
      assertThat(processCounts.remove(addresses.get(witness).host())).isOne();
    }
    assertThat(processCounts.values())
        .allSatisfy(processCount -> assertThat(processCount).isBetween(3L, 4L));
  }

  @ParameterizedTest
  @CsvSource({"12, 34", "60, 7", "600, 1"})
  void spreadsThePreferredLeadersEvenly(int machineCount, long expectedMaximum) {
    Map<MemberName, Address> addresses =
        Placement.compute(LAYOUT, createMachines(machineCount, 3), 7000).addresses();

    Map<String, Long> leaderCounts =
        LAYOUT.getGroups().stream()
            .map(group -> addresses.get(LAYOUT.getMemberName(group, group.getSeatIndex(0, 5))))
            .collect(Collectors.groupingBy(Address::host, Collectors.counting()));

    assertThat(Collections.max(leaderCounts.values())).isEqualTo(expectedMaximum);
  }

  @Test
  void reportsThatTwoZonesCannotSurviveTheLossOfOne() {
    Placement placement = Placement.compute(LAYOUT, createMachines(20, 2), 7000);

    assertThat(placement.zoneRiskGroups()).hasSize(400);
    assertThat(placement.machineRiskGroups()).isEmpty();
  }

  @Test
  void rejectsAMachineThatIsListedTwiceInDifferentCase(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("machines"), "db1 a\r\nDB1 b\r\n");

    assertThatThrownBy(() -> Placement.readMachines(file))
        .hasMessageContaining(":2: db1 is listed twice");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HOST ZONE",
        "NAME  ZONE",
        "# machines\nhost zone",
        "hostname az",
        "NAME REGION",
        "ip rack",
        "INTERNAL-IP AvailabilityZone",
        "node failure_domain"
      })
  void rejectsAHeaderLine(String header, @TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("machines"), header + "\ndb1 a\n");

    assertThatThrownBy(() -> Placement.readMachines(file)).hasMessageContaining("start it with #");
  }

  @ParameterizedTest
  @ValueSource(strings = {"server a", "node east", "db1 rack", "host1 zone1"})
  void acceptsAMachineThatResemblesAHeader(String line, @TempDir Path directory)
      throws IOException {
    Path file = Files.writeString(directory.resolve("machines"), line);

    assertThat(Placement.readMachines(file)).hasSize(1);
  }

  private static List<Placement.Machine> createMachines(int machineCount, int zoneCount) {
    return IntStream.range(0, machineCount)
        .mapToObj(index ->
            new Placement.Machine("z" + index % zoneCount + "-" + index, "z" + index % zoneCount))
        .toList();
  }

  private static String getZone(Address address) {
    return address.host().substring(0, 2);
  }
}
