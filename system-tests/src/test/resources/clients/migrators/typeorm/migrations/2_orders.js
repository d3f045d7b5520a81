module.exports = class Orders1700000000002 {
  async up(db) {
    await db.query(`CREATE TABLE "orders" ("person_id" integer NOT NULL, "id" uuid NOT NULL, "code" text NOT NULL,
      CONSTRAINT "UQ_code" UNIQUE ("person_id", "code"), CONSTRAINT "PK_orders" PRIMARY KEY ("person_id", "id"))`);
    await db.query(`CREATE INDEX "by_name" ON "people" ("name")`);
  }
};
