const db = require("knex")(require("./knexfile"));
(async () => {
  for (const table of ["people", "orders"]) {
    console.log(Object.entries(await db(table).columnInfo()).sort());
  }
  await db.destroy();
})();
