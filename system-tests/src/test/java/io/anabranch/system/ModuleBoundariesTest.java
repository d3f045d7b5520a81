package io.anabranch.system;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The dependencies that the architecture allows. Maven alone would allow every transitive one. */
class ModuleBoundariesTest {
  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.anabranch");

  private static final Map<String, String> MAY_USE =
      Map.ofEntries(
          Map.entry("base", ""),
          Map.entry("model", "base"),
          Map.entry("sql", "base model"),
          Map.entry("query", "base model sql"),
          Map.entry("merge", "base model sql"),
          Map.entry("net", "base"),
          Map.entry("raft", "base net"),
          Map.entry("store", "base model"),
          Map.entry("protocol", "base model net"),
          Map.entry("backup", "base model net protocol"),
          Map.entry("shard", "base model net protocol raft store"),
          Map.entry("branching", "base model merge net protocol raft store shard backup"),
          Map.entry("gateway", "base model sql query net protocol"),
          Map.entry("api", "base"),
          Map.entry("catalog", "base model sql query merge net protocol raft api backup"),
          Map.entry(
              "node", "base model sql net protocol raft store shard branching gateway api catalog"),
          Map.entry("bench", "base model api"),
          Map.entry("importer", "base model sql query api"),
          Map.entry("cli", "base net api node bench importer"),
          Map.entry("testkit", "base api bench cli"));

  private static String[] packages(Stream<String> modules) {
    return modules.map(module -> "io.anabranch." + module + "..").toArray(String[]::new);
  }

  @Test
  void eachModuleUsesOnlyWhatItMay() {
    assertThat(PRODUCT)
        .allMatch(type -> MAY_USE.containsKey(type.getPackageName().split("\\.")[2]));
    MAY_USE.forEach((module, allowed) -> {
      var forbidden =
          MAY_USE.keySet().stream()
              .filter(
                  other -> !other.equals(module) && !List.of(allowed.split(" ")).contains(other));
      noClasses()
          .that()
          .resideInAnyPackage(packages(Stream.of(module)))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(packages(forbidden))
          .check(PRODUCT);
    });
  }

  @Test
  void modulesFormNoCycle() {
    slices().matching("io.anabranch.(*)..").should().beFreeOfCycles().check(PRODUCT);
  }

  @Test
  void theShardServersPackagesFormNoCycle() {
    slices().matching("io.anabranch.shard.(*)..").should().beFreeOfCycles().check(PRODUCT);
  }

  @Test
  void theQueryPackagesFormNoCycle() {
    slices().matching("io.anabranch.query.(*)..").should().beFreeOfCycles().check(PRODUCT);
  }

  @Test
  void eachLargeLibraryStaysBehindOneModule() {
    noClasses()
        .that()
        .resideOutsideOfPackage("io.anabranch.backup.store..")
        .should()
        .dependOnClassesThat(resideInAnyPackage("software.amazon.."))
        .check(PRODUCT);
    noClasses()
        .that()
        .resideOutsideOfPackages("io.anabranch.store..", "io.anabranch.node..")
        .should()
        .dependOnClassesThat(resideInAnyPackage("org.rocksdb.."))
        .check(PRODUCT);
    noClasses()
        .that()
        .resideOutsideOfPackage("io.anabranch.net.tcp..")
        .should()
        .dependOnClassesThat(resideInAnyPackage("io.netty.."))
        .check(PRODUCT);
  }

  /** Otherwise a simulation could not replay it from a seed. */
  @Test
  void protocolCodeTakesTimeAndThreadsFromTheScheduler() {
    noClasses()
        .that()
        .resideInAnyPackage(packages(Stream.of("raft", "protocol", "shard", "branching")))
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(
            Thread.class,
            java.util.concurrent.Executors.class,
            java.util.concurrent.ThreadLocalRandom.class)
        .orShould()
        .dependOnClassesThat()
        .resideInAPackage("io.anabranch.net.tcp..")
        .check(PRODUCT);
  }
}
