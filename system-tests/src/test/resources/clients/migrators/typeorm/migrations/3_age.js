const { TableColumn } = require("typeorm");
module.exports = class Age1700000000003 {
  async up(db) {
    await db.addColumn("people", new TableColumn({ name: "age", type: "int", default: 7 }));
    await db.renameColumn("people", "updated_at", "changed_at");
  }
};
