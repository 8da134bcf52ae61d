package io.rejoindb.acceptance.architecture;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

/** Maven keeps the dependencies between modules one-way. These rules cover the packages. */
class DependencyRulesTest {
  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("io.rejoindb");

  @Test
  void packagesFormNoCycle() {
    slices().matching("io.rejoindb.(**)").should().beFreeOfCycles().check(PRODUCT);
  }

  @Test
  void serversUseOnlyTheProtocolOfTheAdministrationModule() {
    noClasses()
        .that()
        .resideInAnyPackage("io.rejoindb.server..", "io.rejoindb.frontend..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "io.rejoindb.admin.operation..",
            "io.rejoindb.admin.slots..",
            "io.rejoindb.admin.dashboard..")
        .check(PRODUCT);
  }

  @Test
  void onlyTheStoreUsesRocksDb() {
    noClasses()
        .that()
        .resideOutsideOfPackage("io.rejoindb.store..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("org.rocksdb..")
        .check(PRODUCT);
  }
}
