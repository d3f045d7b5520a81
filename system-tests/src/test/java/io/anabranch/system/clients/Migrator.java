package io.anabranch.system.clients;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.google.common.base.Splitter;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import liquibase.Liquibase;
import liquibase.database.jvm.JdbcConnection;
import liquibase.resource.DirectoryResourceAccessor;
import org.flywaydb.core.Flyway;

/** A migration tool with its default settings, and a project of three migrations for it. */
enum Migrator {
  DJANGO {
    @Override
    long migrate(URI database, Path project) throws Exception {
      return count("Applying shop\\.", run(database, project, PYTHON + " -m django migrate"));
    }
  },
  ALEMBIC {
    @Override
    long migrate(URI database, Path project) throws Exception {
      return count("Running upgrade", run(database, project, PYTHON + " -m alembic upgrade head"));
    }
  },
  KNEX {
    @Override
    long migrate(URI database, Path project) throws Exception {
      String output = run(database, project, NPM + "knex migrate:latest");
      return output.contains("Already up to date")
          ? 0
          : Long.parseLong(output.replaceFirst("(?s).*run: (\\d+) migrations.*", "$1"));
    }
  },
  TYPEORM {
    @Override
    long migrate(URI database, Path project) throws Exception {
      return count(
          "has been executed successfully",
          run(database, project, NPM + "typeorm migration:run -d source.js"));
    }
  },
  SEQUELIZE {
    @Override
    long migrate(URI database, Path project) throws Exception {
      return count(": migrated", run(database, project, NPM + "sequelize db:migrate"));
    }
  },
  DRIZZLE {
    // Drizzle's journal lists the migrations, so it must lose the one that is left out.
    @Override
    void install(Path project, boolean withLast) throws IOException {
      super.install(project, withLast);
      if (!withLast) {
        Path file = project.resolve("drizzle/meta/_journal.json");
        var journal = new JsonMapper().readTree(Files.readString(file));
        ((ArrayNode) journal.get("entries")).remove(2);
        Files.writeString(file, journal.toString());
      }
    }

    // Drizzle does not say what it ran, but adds a row for each.
    @Override
    long migrate(URI database, Path project) throws Exception {
      long before = recorded(database);
      run(database, project, NPM + "drizzle-kit migrate");
      return recorded(database) - before;
    }

    private long recorded(URI database) throws Exception {
      String table = "drizzle.__drizzle_migrations";
      try (Connection connection = TestCluster.connect(database)) {
        return Sql.query(connection, "SELECT 1 WHERE to_regclass('" + table + "') IS NULL")
                .isEmpty()
            ? Sql.query(connection, "SELECT id FROM " + table).size()
            : 0;
      }
    }
  },
  LIQUIBASE {
    @Override
    long migrate(URI database, Path project) throws Exception {
      System.setProperty("liquibase.analytics.enabled", "false");
      try (var liquibase =
          new Liquibase(
              "changelog.yaml",
              new DirectoryResourceAccessor(project),
              new JdbcConnection(TestCluster.connect(database)))) {
        int pending = liquibase.listUnrunChangeSets(null, null).size();
        liquibase.update();
        assertThat(liquibase.listUnrunChangeSets(null, null)).isEmpty();
        return pending;
      }
    }
  },
  FLYWAY {
    @Override
    long migrate(URI database, Path project) {
      String[] user = database.getUserInfo().split(":", 2);
      return Flyway.configure()
          .dataSource(
              "jdbc:" + database.toString().replace(database.getRawUserInfo() + "@", ""),
              user[0],
              user[1])
          .locations("filesystem:" + project.resolve("migrations"))
          .load()
          .migrate()
          .migrationsExecuted;
    }
  };

  static final Path PROJECTS = Program.RESOURCES.resolve("migrators");

  /** Debian's Python has Debian's packages, which another on the path may not. */
  static final String PYTHON = "/usr/bin/python3 -B";

  static final String NPM = "../node_modules/.bin/";
  private static final Map<String, String> DESCRIBERS =
      Map.of("describe.py", PYTHON, "describe.js", "node");

  /** Runs the pending migrations, and returns how many there were. */
  abstract long migrate(URI database, Path project) throws Exception;

  String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Copies the tool's project, whose last migration adds the column {@code people.age}. */
  void install(Path project, boolean withLast) throws IOException {
    Path source = PROJECTS.resolve(label());
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (withLast || !file.getFileName().toString().contains("_age.")) {
          Path copy = project.resolve(source.relativize(file));
          Files.createDirectories(copy.getParent());
          Files.write(copy, Files.readAllBytes(file));
        }
      }
    }
  }

  /** Returns the schema as the tool's own reflection sees it, if its project has such a script. */
  List<String> describe(URI database, Path project) throws Exception {
    for (var script : DESCRIBERS.entrySet()) {
      if (Files.exists(project.resolve(script.getKey()))) {
        return run(database, project, script.getValue() + " " + script.getKey()).lines().toList();
      }
    }
    return List.of();
  }

  static String run(URI database, Path project, String command) throws Exception {
    Stream<String> environment =
        Stream.of("env", "DATABASE_URL=" + database, "DJANGO_SETTINGS_MODULE=settings");
    return Program.start(
            database,
            project,
            Stream.concat(environment, Splitter.on(' ').splitToStream(command))
                .toArray(String[]::new))
        .succeeded();
  }

  private static long count(String pattern, String output) {
    return Pattern.compile(pattern).matcher(output).results().count();
  }
}
