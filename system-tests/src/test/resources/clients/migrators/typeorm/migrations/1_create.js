const { Table } = require("typeorm");
module.exports = class Create1700000000001 {
  up(db) {
    const columns = [
      { name: "id", type: "int", isPrimary: true, isGenerated: true, generationStrategy: "increment" },
      { name: "name", type: "varchar", length: "40" },
      { name: "updated_at", type: "timestamptz", default: "now()" },
    ];
    return db.createTable(new Table({ name: "people", columns }));
  }
};
