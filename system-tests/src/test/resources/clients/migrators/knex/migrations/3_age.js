exports.up = (db) =>
  db.schema.alterTable("people", (table) => {
    table.integer("age").defaultTo(7);
    table.text("name").alter();
    table.renameColumn("updated_at", "changed_at");
  });
exports.down = () => {};
