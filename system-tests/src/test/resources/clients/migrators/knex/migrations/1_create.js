exports.up = (db) =>
  db.schema.createTable("people", (table) => {
    table.increments();
    table.string("name").notNullable().index();
    table.timestamps(true, true);
  });
exports.down = () => {};
