databaseChangeLog:
  - changeSet:
      id: create
      author: ada
      changes:
        - createTable:
            tableName: people
            columns:
              - column: {name: id, type: bigint, autoIncrement: true, constraints: {primaryKey: true}}
              - column: {name: name, type: varchar(40), constraints: {nullable: false}}
              - column: {name: updated_at, type: timestamp, defaultValueComputed: now()}
        - createIndex: {tableName: people, indexName: by_name, columns: [{column: {name: name}}]}
