package dev.mayfly.system.architecture;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import dev.mayfly.storage.StoreKind;
import dev.mayfly.storage.s3.S3Transport;
import org.junit.jupiter.api.Test;

/** MinIO's safeguards lie around the S3 client, and nothing gets past them. */
class StorageLayersTest {
  @Test
  void onlyTheOpenerKnowsMinio() {
    noClasses()
        .that()
        .resideOutsideOfPackages("..minio", "..connect")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("..minio")
        .check(Modules.classesOf("storage"));
    noClasses()
        .that()
        .resideInAnyPackage("..s3", "..http")
        .should()
        .accessField(StoreKind.class, "MINIO")
        .check(Modules.classesOf("storage"));
  }

  @Test
  void thePackagesHaveNoCycle() {
    slices()
        .matching("dev.mayfly.(**)")
        .should()
        .beFreeOfCycles()
        .check(Modules.classesOf("storage"));
  }

  @Test
  void noOtherModuleCanMakeAStoreWithoutItsSafeguards() {
    for (String module : Modules.MAY_USE.keySet()) {
      if (!module.equals("storage")) {
        noClasses()
            .should()
            .dependOnClassesThat()
            .belongToAnyOf(S3Transport.class)
            .allowEmptyShould(true)
            .check(Modules.classesOf(module));
      }
    }
  }
}
