package io.rejoindb.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GroupChangesTest {
  private static final ClusterLayout INITIAL = new ClusterLayout("orders", 70, 5, 2);
  private static final ClusterLayout CHANGED =
      INITIAL.withAddedGroups(60).withAddedGroups(1).withoutGroup(new GroupId(130));

  @TempDir Path directory;

  @Test
  void changesNothingForExistingGroupsAndWitnesses() {
    for (GroupId group : INITIAL.getGroups()) {
      assertThat(CHANGED.getInitialSlots(group)).isEqualTo(INITIAL.getInitialSlots(group));
    }
    for (MemberName witness : INITIAL.getAllWitnesses()) {
      assertThat(CHANGED.getGroupsOf(witness)).isEqualTo(INITIAL.getGroupsOf(witness));
    }
    assertThat(CHANGED.getDimensions()).isEqualTo(INITIAL.getDimensions());
    assertThat(CHANGED.getInitialSlots(new GroupId(70))).isEmpty();
    assertThat(CHANGED.getAllWitnesses()).hasSize(8);
    assertThat(CHANGED.withAddedGroups(1).getGroups()).endsWith(new GroupId(129), new GroupId(131));
  }

  @Test
  void reloadsWrittenChangesAfterAnEditorSavedThem() throws IOException {
    ClusterConfig config = ConfigCreator.createCluster(directory, INITIAL, 7000);
    AddressBook book = AddressBook.open(config, null);
    config.writeLayout(CHANGED);
    Path file = config.getGroupChangesFile();
    Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", " \r\n\r\n"));

    assertThat(book.reloadLayout()).isTrue();
    assertThat(book.getLayout()).isEqualTo(CHANGED);
  }

  @ParameterizedTest
  @CsvSource({
    "format 2,format 1",
    "format 1;add 71-80,add 70-LAST",
    "format 1;add 70-69,positive",
    "format 1;remove 70,does not exist",
    "format 1;add 70-20000,16384"
  })
  void refusesInvalidChanges(String lines, String expectedMessage) throws IOException {
    ClusterConfig config = ConfigCreator.createCluster(directory, INITIAL, 7000);
    Files.writeString(config.getGroupChangesFile(), lines.replace(';', '\n'));

    assertThatThrownBy(() -> ClusterConfig.load(config.getFile()))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void placesAddedGroupsOnTheIdleMachines() {
    ClusterLayout initial = new ClusterLayout("orders", 4, 3, 0);
    List<Placement.Machine> machines =
        IntStream.range(0, 6)
            .mapToObj(index -> new Placement.Machine("db" + index, "zone" + index % 3))
            .toList();
    var existing = Placement.compute(initial, machines.subList(0, 3), 7000).addresses();

    var addresses =
        Placement.compute(initial.withAddedGroups(6), machines, 7000, existing).addresses();

    assertThat(addresses).hasSize(30).containsAllEntriesOf(existing);
    assertThat(addresses.values())
        .doesNotHaveDuplicates()
        .allMatch(address -> address.port() <= 7012);
  }
}
