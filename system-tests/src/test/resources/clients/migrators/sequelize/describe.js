const { Sequelize } = require("sequelize");
const sequelize = new Sequelize(process.env.DATABASE_URL, { logging: false });
const db = sequelize.getQueryInterface();
(async () => {
  for (const table of ["people", "orders"]) {
    console.log(Object.entries(await db.describeTable(table)).sort());
    console.log(JSON.stringify(await db.showIndex(table), null, 1));
    console.log(await db.getForeignKeyReferencesForTable(table));
  }
  await sequelize.close();
})();
