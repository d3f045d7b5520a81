# Folders that 0.2.0 left dying at each start

Six of the scripts leave a folder whose node runs out of heap again at its start. Each was run once on 0.2.0, and its folder was then started with this release on the same `memory`.
All six opened. Every node stayed up, and each table that was counted had the rows that the script had stored.

| script | what had died | rows found |
| --- | --- | --- |
| `one-ddl-statement-kills-the-catalog-for-good` | the catalog | none stored; the branch is listed and answers |
| `returned-rows-pile-up-and-kill-production-for-good` | production | 40 |
| `long-misfit-reasons-kill-production` | production | 120, and none on the branch, where they do not convert |
| `rewriting-a-table-with-large-rows-kills-production` | production and the branch node | 6,000 on each |
| `merging-an-index-on-long-text-kills-production` | all six replicas | 12,000 on each |
| `a-few-thousand-empty-tables-kill-production-for-good` | production | 4,001 tables, and the one row |

The last needed more memory before shards [shared their tables](a-few-migrations-of-many-tables-kill-production-for-good.md). Rows were counted, and their values not compared.
`update-past-row-limit-kills-nodes` and `wide-select-kills-nodes` were not run, since they log nothing that ends a node.
