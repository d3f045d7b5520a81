databaseChangeLog:
  - includeAll: {path: migrations}
