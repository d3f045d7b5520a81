exports.up = async (db, types) => {
  await db.createTable("orders", {
    personId: { type: types.INTEGER, primaryKey: true },
    id: { type: types.UUID, primaryKey: true },
    total: { type: types.DECIMAL(10, 2) },
    note: { type: types.TEXT },
  });
  await db.addConstraint("orders", { type: "unique", fields: ["personId", "total"] });
};
