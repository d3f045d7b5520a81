exports.up = async (db, types) => {
  await db.addColumn("people", "age", { type: types.INTEGER, defaultValue: 7 });
  await db.changeColumn("people", "name", { type: types.TEXT });
  await db.renameColumn("people", "updatedAt", "changedAt");
  await db.removeColumn("orders", "note");
};
