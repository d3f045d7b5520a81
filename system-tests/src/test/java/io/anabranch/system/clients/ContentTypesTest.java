package io.anabranch.system.clients;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Django's content types and permissions, by the statements that Django sends. */
class ContentTypesTest extends MigrationCase {
  ContentTypesTest() {
    super(3, 1);
  }

  @Test
  void djangoRenamesSeveralModelsInOneMigrationAndOneAgainInTheNext() throws Exception {
    String find = "SELECT id FROM django_content_type WHERE (app_label = 'shop' AND model = '%s')";
    String rename = "UPDATE django_content_type SET model = '%s' WHERE django_content_type.id = %d";
    String all = "SELECT model FROM django_content_type ORDER BY id";
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE django_content_type (id int PRIMARY KEY, app_label text, model text, UNIQUE (app_label, model))",
        "INSERT INTO django_content_type VALUES (1, 'shop', 'invoice'), (2, 'shop', 'client')");
    try (Connection django = cluster.connect(branch("renames"))) {
      Sql.execute(django, "SET anabranch.migration = on");
      Sql.execute(django, "BEGIN", rename.formatted("bill", 1), "SAVEPOINT s");
      assertThat(Sql.query(django, find.formatted("invoice"))).isEmpty();
      assertThat(Sql.query(django, find.formatted("bill"))).containsExactly("1");
      Sql.execute(django, rename.formatted("invoice", 2), rename.formatted("client", 1));
      assertThat(Sql.query(django, all)).containsExactly("client", "invoice");
      Sql.assertFails(
          "23505", "model_key", () -> Sql.execute(django, rename.formatted("client", 2)));
      Sql.execute(django, "ROLLBACK TO s");
      for (String query :
          List.of(
              all,
              all + " FOR UPDATE",
              "SELECT model FROM django_content_type GROUP BY id ORDER BY id",
              "SELECT b.model FROM django_content_type a JOIN django_content_type b USING (model) ORDER BY a.id",
              "SELECT (SELECT model FROM django_content_type WHERE id = n) FROM generate_series(1, 2) n")) {
        assertThat(Sql.query(django, query)).as(query).containsExactly("bill", "client");
      }
      Sql.execute(django, "UPDATE django_content_type SET app_label = 'store'");
      Sql.assertFails("0A000", "after DDL", () -> Sql.execute(django, find.formatted("client")));
      Sql.execute(django, "ROLLBACK");
      Sql.execute(
          django,
          "BEGIN",
          rename.formatted("bill", 1),
          find.formatted("client") + " FOR UPDATE",
          rename.formatted("customer", 2),
          "COMMIT",
          find.formatted("bill"),
          rename.formatted("charge", 1));
    }
    merge("renames");
    assertThat(cluster.query(PRODUCTION, all)).containsExactly("charge", "customer");
  }

  @Test
  void renamesOfDifferentModelsMergeSideBySide() throws Exception {
    String rename = "UPDATE django_content_type SET model = '%s' WHERE django_content_type.id = %d";
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE django_content_type (id serial PRIMARY KEY, app_label varchar(100) NOT NULL, model varchar(100) NOT NULL, UNIQUE (app_label, model))",
        "INSERT INTO django_content_type VALUES (1, 'shop', 'invoice'), (2, 'shop', 'client')");
    String migrating = "SET anabranch.migration = on";
    cluster.execute(branch("bills"), migrating, rename.formatted("bill", 1));
    cluster.execute(branch("charges"), migrating, rename.formatted("charge", 1));
    cluster.execute(
        branch("buyers"), migrating, rename.formatted("customer", 2), rename.formatted("buyer", 2));
    merge("bills");
    assertThat(api.diff("charges").conflicts()).hasSize(1);
    merge("buyers");
    for (String database : List.of(PRODUCTION, "buyers")) {
      assertThat(cluster.query(database, "SELECT model FROM django_content_type ORDER BY id"))
          .containsExactly("bill", "buyer");
    }
  }

  @Test
  void aStackedBranchRenamesAnotherModelOnANewBranch() throws Exception {
    releaseTheLowerOfTwoRenames();
    assertNeedsANewBranch("upper");
    renameModel(branch("anew"), 2, "buyer");
    release("anew");
    assertThat(cluster.query(PRODUCTION, "SELECT model FROM django_content_type ORDER BY id"))
        .containsExactly("bill", "buyer");
  }

  @Test
  void aNewModelMayTakeTheNameThatItsMigrationFrees() throws Exception {
    String models = "SELECT model FROM django_content_type ORDER BY id";
    String insert = "INSERT INTO django_content_type (app_label, model) VALUES ('shop', '%s')";
    releaseTheLowerOfTwoRenames();
    cluster.execute(
        branch("beside"),
        insert.formatted("stale"),
        "INSERT INTO django_migrations (app, name) VALUES ('post', 'a')");
    renameModel(branch("anew"), 2, "buyer");
    cluster.execute("anew", insert.formatted("client"), insert.formatted("stale"));
    release("anew");
    assertThat(cluster.query("beside", models)).containsExactly("bill", "client", "stale");
    release("beside");

    for (String database : List.of(PRODUCTION, "anew", "beside")) {
      assertThat(cluster.query(database, models))
          .as(database)
          .containsExactly("bill", "buyer", "client", "stale");
    }
  }

  private void releaseTheLowerOfTwoRenames() throws Exception {
    cluster.execute(
        PRODUCTION,
        "SET anabranch.placement = single",
        "CREATE TABLE django_migrations (id serial PRIMARY KEY, app text, name text)",
        "CREATE TABLE django_content_type (id serial PRIMARY KEY, app_label text, model text, UNIQUE (app_label, model))",
        "INSERT INTO django_content_type (app_label, model) VALUES ('shop', 'invoice'), ('shop', 'client')");
    renameModel(branch("lower"), 1, "bill");
    renameModel(branch("upper"), 1, "bill");
    renameModel("upper", 2, "buyer");
    release("lower");
  }

  private void renameModel(String branch, int id, String name) throws Exception {
    cluster.execute(
        branch,
        "SET anabranch.migration = on",
        "UPDATE django_content_type SET model = '%s' WHERE django_content_type.id = %d"
            .formatted(name, id),
        "INSERT INTO django_migrations (app, name) VALUES ('shop', '%s')".formatted(name));
  }

  @Test
  void theContentTypesAndPermissionsThatDjangoInsertedReachProduction() throws Exception {
    cluster.execute(
        PRODUCTION,
        "SET anabranch.placement = single",
        "CREATE TABLE django_migrations (id serial PRIMARY KEY, app text, name text)",
        "CREATE TABLE django_content_type (id serial PRIMARY KEY, app_label text, model text, UNIQUE (app_label, model))",
        "CREATE TABLE auth_permission (id serial PRIMARY KEY, name text, content_type_id int REFERENCES django_content_type, codename text, UNIQUE (content_type_id, codename))",
        "CREATE TABLE grants (permission_id int PRIMARY KEY REFERENCES auth_permission ON DELETE CASCADE INITIALLY DEFERRED)",
        "INSERT INTO django_content_type (app_label, model) VALUES ('shop', 'bill')",
        "INSERT INTO auth_permission (name, content_type_id, codename) SELECT 'Add', id, 'add' FROM django_content_type");
    cluster.execute(
        branch("refund"),
        "SET anabranch.migration = on",
        "CREATE TABLE refunds (id int PRIMARY KEY)",
        "INSERT INTO django_content_type (app_label, model) VALUES ('shop', 'refund')",
        "INSERT INTO auth_permission (name, content_type_id, codename) SELECT 'It''s void', id, 'void' FROM django_content_type",
        "INSERT INTO django_migrations (app, name) VALUES ('shop', 'refund')");
    merge("refund");
    cluster.execute(
        "refund", "INSERT INTO grants SELECT id FROM auth_permission WHERE codename = 'void'");

    for (String database : List.of(PRODUCTION, "refund")) {
      assertThat(
              cluster.query(
                  database,
                  "SELECT model, codename, name FROM django_content_type t LEFT JOIN auth_permission ON t.id = content_type_id"))
          .containsExactlyInAnyOrder(
              "bill|add|Add", "bill|void|It's void", "refund|void|It's void");
    }
    assertThat(
            cluster.query(
                "refund", "SELECT codename FROM grants JOIN auth_permission ON id = permission_id"))
        .containsExactly("void", "void");

    cluster.execute(
        PRODUCTION, "INSERT INTO grants SELECT id FROM auth_permission WHERE codename = 'void'");
    assertRefused("grants", () -> revert("refund"));
    cluster.execute(PRODUCTION, "DELETE FROM grants");
    revert("refund");
    assertThat(
            cluster.query(
                PRODUCTION,
                "SELECT model, codename FROM django_content_type t LEFT JOIN auth_permission ON t.id = content_type_id"))
        .containsExactly("bill|add");
    cluster.execute(
        PRODUCTION,
        "DROP TABLE grants",
        "DELETE FROM auth_permission",
        "DROP TABLE auth_permission");
  }

  /** Ids that would be on different shards must still meet in the other unique key. */
  @Test
  void djangosListOfModelsKeepsBothItsKeys() throws Exception {
    String table = "django_content_type";
    String first = branch("first");
    cluster.execute(first, "CREATE TABLE " + table + " (id serial PRIMARY KEY, model text UNIQUE)");
    merge(first);
    cluster.execute(PRODUCTION, "INSERT INTO " + table + " (model) SELECT generate_series(1, 9)");
    String second = branch("second");
    cluster.execute(
        second, "CREATE TYPE kind AS ENUM ('a')", "ALTER TABLE " + table + " ADD kind kind");
    cluster.execute(second, "ALTER TYPE kind ADD VALUE 'b'");
    merge(second);
    for (String database : List.of(second, PRODUCTION)) {
      for (int id = 10; id < 20; id++) {
        String duplicate = "INSERT INTO " + table + " VALUES (" + id + ", '5')";
        Sql.assertFails("23505", "model_key", () -> cluster.execute(database, duplicate));
      }
      cluster.execute(database, "UPDATE " + table + " SET id = id + 20 WHERE id IN (1, 2, 3)");
      assertThat(
              cluster.query(
                  database,
                  "SELECT model FROM "
                      + table
                      + " WHERE id IN (4, 21, 22, 23) ORDER BY id FOR UPDATE SKIP LOCKED"))
          .containsExactly("4", "1", "2", "3");
    }
    Sql.assertFails(
        "0A000",
        "without the shard key",
        () ->
            cluster.execute(PRODUCTION, "CREATE TABLE other (id int PRIMARY KEY, v text UNIQUE)"));
  }

  @Test
  void foreignKeysAcrossShardsAreRefusedByName() throws Exception {
    String child = "CREATE TABLE child (id int PRIMARY KEY, parent int";
    cluster.execute(PRODUCTION, "CREATE TABLE parent (id int PRIMARY KEY)");
    for (String key : List.of(" REFERENCES parent)", ", FOREIGN KEY (parent) REFERENCES parent)")) {
      Sql.assertFails(
          "0A000", "a foreign key across shards", () -> cluster.execute(PRODUCTION, child + key));
    }
  }
}
