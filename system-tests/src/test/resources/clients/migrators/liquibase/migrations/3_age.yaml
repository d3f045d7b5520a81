databaseChangeLog:
  - changeSet:
      id: age
      author: ada
      preConditions:
        - indexExists: {tableName: people, indexName: by_name}
        - primaryKeyExists: {tableName: orders}
        - not: [{columnExists: {tableName: people, columnName: age}}]
      changes:
        - addColumn: {tableName: people, columns: [{column: {name: age, type: int, defaultValueNumeric: 7}}]}
        - modifyDataType: {tableName: people, columnName: name, newDataType: text}
        - renameColumn: {tableName: people, oldColumnName: updated_at, newColumnName: changed_at}
