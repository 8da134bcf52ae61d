package io.rejoindb.simulation.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.simulation.disk.SimulatedDisk;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.storage.WitnessVolume;
import io.rejoindb.storage.identity.VolumeOwner;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WitnessVolumeCrashTest {
  private static final VolumeOwner OWNER =
      new VolumeOwner(new ClusterId(new UUID(1, 1)), null, new MemberName("orders-witness-0"));
  private static final List<GroupId> GROUPS = IntStream.range(0, 6).mapToObj(GroupId::new).toList();

  private List<Term> acknowledged;
  private List<Term> interrupted;

  @Test
  void everySaveIsAtomicAndDurable() throws IOException {
    for (long seed = 0; seed < 200; seed++) {
      SeededRandom random = new SeededRandom(seed);
      CrashingDevice device = new CrashingDevice(random);
      acknowledged = Collections.nCopies(GROUPS.size(), Term.ZERO);
      interrupted = acknowledged;
      for (int crash = 0; crash < 15; crash++) {
        device.runUntilFault(disk -> saveTerms(device, disk, random));
      }
    }
  }

  private void saveTerms(CrashingDevice device, SimulatedDisk disk, SeededRandom random)
      throws IOException {
    WitnessVolume volume = WitnessVolume.open(disk, OWNER, GROUPS, CrashingDevice.OPTIONS, random);
    List<Term> found = GROUPS.stream().map(group -> volume.getState(group).term()).toList();
    assertThat(volume.getCorruptionFoundAtOpen()).isNull();
    assertThat(List.of(acknowledged, interrupted)).contains(found);
    acknowledged = found;
    while (true) {
      interrupted = new ArrayList<>(acknowledged);
      Map<GroupId, DurableState> changed = new TreeMap<>();
      for (GroupId group : List.of(GROUPS.getFirst(), random.drawElement(GROUPS))) {
        Term term = acknowledged.get(group.value()).next();
        interrupted.set(group.value(), term);
        changed.put(group, DurableState.EMPTY.withVote(term, null));
      }
      device.runWithFaults(disk, () -> volume.saveStates(changed));
      acknowledged = interrupted;
    }
  }
}
