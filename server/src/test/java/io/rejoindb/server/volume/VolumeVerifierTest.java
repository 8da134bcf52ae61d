package io.rejoindb.server.volume;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.storage.identity.IdentityFiles;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VolumeVerifierTest {
  @ParameterizedTest
  @CsvSource({"data-1/store/MANIFEST,false", "data-1/store/CURRENT,false", "identity-b,true"})
  void findsDamageThatThePageCacheHides(
      String pathPrefix, boolean isRepairable, @TempDir Path directory) throws Exception {
    try (StorageHarness replica = new StorageHarness(directory, "replica")) {
      replica.commitEntries(StorageHarness.createEntries(1, 1, 20));
      replica.disk.damagedPathPrefix = pathPrefix;

      boolean isIntact = replica.storage.getVerifier().verifyFiles(new LogIndex(20)).get();

      assertThat(isIntact).isEqualTo(isRepairable);
      assertThat(replica.disk.damagedPathPrefix).as("damage that is still hidden").isNull();
      assertThat(IdentityFiles.read(replica.disk).getDamagedNames()).isEmpty();
    }
  }
}
