// Uses node-postgres as an application would. It finds the database through the PG* variables.
const assert = require("node:assert/strict");
const { Client } = require("pg");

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
  await client.end();
  console.log("done");
}

main().catch((error) => {
  console.error(error);
  process.exit(1);
});
