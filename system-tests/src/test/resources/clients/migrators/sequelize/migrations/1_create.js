exports.up = async (db, types) => {
  await db.createTable("people", {
    id: { type: types.INTEGER, primaryKey: true, autoIncrement: true, allowNull: false },
    name: { type: types.STRING, allowNull: false },
    updatedAt: { type: types.DATE },
  });
  await db.addIndex("people", ["name"]);
};
