databaseChangeLog:
  - changeSet:
      id: orders
      author: ada
      preConditions:
        - tableExists: {tableName: people}
        - not: [{tableExists: {tableName: orders}}]
      changes:
        - createTable:
            tableName: orders
            columns:
              - column: {name: person_id, type: bigint}
              - column: {name: id, type: uuid}
              - column: {name: total, type: "decimal(10,2)"}
        - addPrimaryKey: {tableName: orders, columnNames: "person_id, id"}
        - addUniqueConstraint: {tableName: orders, columnNames: "person_id, total"}
