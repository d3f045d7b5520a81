package io.anabranch.system.clients;

/** TypeORM, Sequelize and Drizzle on branches. */
class NodeMigrationsTest extends MigrationToolCase {
  NodeMigrationsTest() {
    super(Migrator.TYPEORM, Migrator.SEQUELIZE, Migrator.DRIZZLE);
  }
}
