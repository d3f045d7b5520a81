exports.up = (db) =>
  db.schema.createTable("orders", (table) => {
    table.integer("person_id");
    table.uuid("id");
    table.decimal("total", 10, 2).checkPositive();
    table.primary(["person_id", "id"]);
  });
exports.down = () => {};
