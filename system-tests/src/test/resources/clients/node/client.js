// Uses node-postgres and postgres.js as an application would. They find the database through the PG* variables.
const assert = require("node:assert/strict");
const { Client } = require("pg");
const Cursor = require("pg-cursor");
const postgres = require("postgres").default;

// These send Flush, and no Sync until they have an answer.
async function useCursors(client) {
  // After this error node-postgres never sends Sync, so with PostgreSQL too the connection is of no more use.
  const paging = new Client();
  await paging.connect();
  await assert.rejects(paging.query({ text: "SELECT * FROM missing WHERE id > $1", values: [0], rows: 2 }), { code: "42P01" });
  await paging.end();
  await assert.rejects(client.query(new Cursor("SELECT * FROM missing")).read(1), { code: "42P01" });
  const cursor = client.query(new Cursor("SELECT 6 / (3 - id) AS n FROM notes WHERE id = $1", [3]));
  await assert.rejects(cursor.read(1), { code: "22012" });
  const ids = client.query(new Cursor("SELECT id FROM notes WHERE id > $1 ORDER BY id", [0]));
  assert.deepEqual(await ids.read(2), [{ id: 1 }, { id: 2 }]);
  assert.deepEqual(await ids.read(2), [{ id: 3 }]);
  await ids.close();
}

async function useEnums(client) {
  await client.query("CREATE TYPE size AS ENUM ('small', 'large'); CREATE TABLE shirts (id int PRIMARY KEY, size size)");
  await client.query("INSERT INTO shirts VALUES (1, $1), (2, $2::size)", ["large", "small"]);
  await assert.rejects(client.query("UPDATE shirts SET size = $1", ["huge"]), { code: "22P02" });
  const sizes = await client.query("SELECT size FROM shirts WHERE size = ANY($1) ORDER BY size", [["large", "small"]]);
  assert.deepEqual(sizes.rows, [{ size: "small" }, { size: "large" }]);
  const type = await client.query("SELECT typname FROM pg_type WHERE oid = $1", [sizes.fields[0].dataTypeID]);
  assert.deepEqual(type.rows, [{ typname: "size" }]);
  const sql = postgres({ max: 1 });
  assert.deepEqual([...(await sql`SELECT id FROM shirts WHERE size > ${"small"}`)], [{ id: 1 }]);
  await sql.end();
}

async function usePostgresJs() {
  const sql = postgres({ max: 1 });
  await assert.rejects(sql`SELECT * FROM missing WHERE id = ${1}`, { code: "42P01" });
  await sql.begin(async (sql) => {
    await assert.rejects(sql.savepoint((sql) => sql`INSERT INTO notes (id) VALUES (${1})`), { code: "23505" });
    await sql`INSERT INTO notes ${sql({ id: 4, body: "kept" })}`;
  });
  const pages = [];
  for await (const rows of sql`SELECT id FROM notes WHERE id > ${1} ORDER BY id`.cursor(2)) {
    pages.push(rows.map((row) => row.id));
  }
  assert.deepEqual(pages, [[2, 3], [4]]);
  await sql`CREATE TABLE shrinking (id int PRIMARY KEY, unused text)`;
  const everything = () => sql`SELECT * FROM shrinking WHERE id > ${0}`;
  assert.equal((await everything()).length, 0);
  await sql`ALTER TABLE shrinking DROP unused`;
  await sql`INSERT INTO shrinking VALUES (1)`;
  assert.deepEqual([...(await everything())], [{ id: 1 }]);
  await sql.end();
}

async function main() {
  const client = new Client();
  await client.connect();
  await client.query(
    "CREATE TABLE notes (id serial PRIMARY KEY, body text, tags jsonb, at timestamptz, raw bytea, done boolean)",
  );
  const note = { body: "it's żółć", tags: { a: [1] }, at: new Date(1767225600123), raw: Buffer.from([0, 255]), done: true };
  const insert = { name: "insert", text: "INSERT INTO notes (body, tags, at, raw, done) VALUES ($1, $2, $3, $4, $5) RETURNING *" };
  for (const id of [1, 2, 3]) {
    assert.deepEqual((await client.query({ ...insert, values: Object.values(note) })).rows, [{ id, ...note }]);
  }
  await client.query("BEGIN");
  assert.equal((await client.query("DELETE FROM notes WHERE id > $1", [1])).rowCount, 2);
  await assert.rejects(client.query("INSERT INTO notes (id) VALUES ($1)", [1]), { code: "23505" });
  await client.query("ROLLBACK");
  const paged = await client.query({ text: "SELECT id FROM notes ORDER BY id LIMIT $1", values: [5], rows: 2 });
  assert.deepEqual(paged.rows, [{ id: 1 }, { id: 2 }, { id: 3 }]);
  const listed = "SELECT id FROM notes WHERE id = ANY($1) AND body = ANY($2::text[]) ORDER BY id";
  assert.deepEqual((await client.query(listed, [[3, 1, 9], ['"a\\', note.body]])).rows, [{ id: 1 }, { id: 3 }]);
  assert.deepEqual((await client.query(listed, [[], [note.body]])).rows, []);
  await assert.rejects(client.query(listed, ["1 2", []]), { code: "22P02" });
  await useCursors(client);
  await useEnums(client);
  await client.end();
  await usePostgresJs();
  console.log("done");
}

main().catch((error) => {
  console.error(error);
  process.exit(1);
});
