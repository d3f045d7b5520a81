const { source } = require("./source");
const byName = (objects) => objects.toSorted((a, b) => a.name.localeCompare(b.name));
(async () => {
  await source.initialize();
  for (const table of byName(await source.createQueryRunner().getTables(["people", "orders"]))) {
    for (const part of ["columns", "indices", "uniques", "checks", "foreignKeys"]) {
      byName(table[part]).forEach((object) => console.log(table.name, part, JSON.stringify(object)));
    }
  }
  await source.destroy();
})();
