package io.rejoindb.store.rocks;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.store.entry.RowChange;
import io.rejoindb.store.files.OptionsUpdater;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.rocksdb.RocksDBException;

/** A background error that starts before or during a change of options. */
class FailedManifestTest extends RocksStoreFixture {
  private final AtomicBoolean hasFailed = new AtomicBoolean();

  /**
   * The failed record may be on the disk, and then the next start needs the files that it names.
   */
  @Test
  void outputOfACompactionSurvivesTheFailedSyncOfItsRecord() throws Throwable {
    Random random = new Random(1);
    for (int count = 0; count < 3; count++) {
      for (int id = 0; id < 20; id++) {
        byte[] value = new byte[50_000];
        random.nextBytes(value);
        applyChanges(List.of(RowChange.put(createKey(id), value)));
      }
      applyKeyCount(20);
      flushMemtable();
    }
    int tableCount = countTables();
    makeManifestSyncsFail();

    store.getCompactor().compactIfDue();
    assertThatThrownBy(() -> applyChanges(List.of())).hasMessageContaining("MANIFEST");
    store.close();

    assertThat(countTables()).isGreaterThan(tableCount);
  }

  /** Points the manifest's descriptor at {@code /dev/zero}, which takes writes but no sync. */
  @SuppressWarnings("restricted")
  private void makeManifestSyncsFail() throws Throwable {
    Linker linker = Linker.nativeLinker();
    MethodHandle dup2 =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("dup2"),
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
    try (FileOutputStream _ = new FileOutputStream("/dev/zero")) {
      int manifestDescriptor =
          findDescriptor(directory.toRealPath().resolve("MANIFEST-").toString());
      assertThat((int) dup2.invokeExact(findDescriptor("/dev/zero"), manifestDescriptor))
          .isEqualTo(manifestDescriptor);
    }
  }

  private static int findDescriptor(String pathPrefix) throws IOException {
    for (File link : new File("/proc/self/fd").listFiles()) {
      if (link.getCanonicalPath().startsWith(pathPrefix)) {
        return Integer.parseInt(link.getName());
      }
    }
    throw new AssertionError("no descriptor refers to " + pathPrefix);
  }

  private int countTables() {
    return directory.toFile().list((_, name) -> name.endsWith(".sst")).length;
  }

  @Test
  void failureDuringAnUpdateKeepsEveryFileUntilTheRecovery() throws IOException, RocksDBException {
    OptionsUpdater updater = createUpdater();
    for (int count = 0; count < 2; count++) {
      applyChanges(List.of(RowChange.put(createKey(1), new byte[1])));
      flushMemtable();
    }

    assertThat(updater.tryUpdate(() -> hasFailed.set(true))).isFalse();
    database.compactRange();
    assertThat(countTables()).isEqualTo(3);

    hasFailed.set(false);
    updater.resumeDeletions();
    assertThat(countTables()).isOne();
  }

  private OptionsUpdater createUpdater() {
    return new OptionsUpdater(
        database,
        () -> {
          if (hasFailed.get()) {
            throw new RocksDBException("injected");
          }
        });
  }
}
