// Runs the first COUNT of a tool's migrations with its default settings, and prints how many of them were pending.
// Usage: node migrate.js TOOL COUNT. The tools find the database through the PG* variables.
const { PGHOST, PGPORT, PGUSER, PGPASSWORD, PGDATABASE } = process.env;
const url = `postgresql://${PGUSER}:${PGPASSWORD}@${PGHOST}:${PGPORT}/${PGDATABASE}`;

async function knex(count) {
  const migrations = [
    (db) =>
      db.schema.createTable("knex_users", (table) => {
        table.increments();
        table.string("name").notNullable().index();
        table.timestamps(true, true);
      }),
    (db) =>
      db.schema.alterTable("knex_users", (table) => {
        table.integer("age").defaultTo(7);
        table.text("name").alter();
        table.renameColumn("updated_at", "changed_at");
      }),
  ];
  const migrationSource = {
    getMigrations: async () => [...migrations.keys()].slice(0, count),
    getMigrationName: (index) => `step-${index}`,
    getMigration: async (index) => ({ up: migrations[index], down() {} }),
  };
  const db = require("knex")({ client: "pg", connection: url, migrations: { migrationSource } });
  const [, ran] = await db.migrate.latest();
  await db.destroy();
  return ran.length;
}

async function typeorm(count) {
  const { DataSource, Table } = require("typeorm");
  class Create1700000000000 {
    up(db) {
      const columns = [
        { name: "id", type: "int", isPrimary: true, isGenerated: true, generationStrategy: "increment" },
        { name: "name", type: "varchar" },
        { name: "updated_at", type: "timestamptz", default: "now()" },
      ];
      return db.createTable(new Table({ name: "typeorm_users", columns }));
    }
  }
  class Alter1700000000001 {
    async up(db) {
      await db.query(`ALTER TABLE "typeorm_users" ADD "age" integer NOT NULL DEFAULT '7'`);
      await db.query(`ALTER TABLE "typeorm_users" RENAME COLUMN "updated_at" TO "changed_at"`);
      await db.query(`CREATE INDEX "by_name" ON "typeorm_users" ("name")`);
    }
  }
  const migrations = [Create1700000000000, Alter1700000000001].slice(0, count);
  const source = await new DataSource({ type: "postgres", url, migrations }).initialize();
  const ran = await source.runMigrations();
  await source.destroy();
  return ran.length;
}

const [tool, count] = process.argv.slice(2);
({ knex, typeorm })[tool](Number(count)).then(
  (pending) => console.log(`${pending} pending`),
  (error) => {
    console.error(error);
    process.exit(1);
  },
);
