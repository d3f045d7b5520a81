# 0.6.0 in turn with 0.5.0 and the peers

Each was run three times on a quiet EPYC virtual machine of 32 cores, at `667287ec` and at 0.5.0 (`5abb4dd7`).

| what | 0.6.0 | 0.5.0 | PostgreSQL 15 |
| --- | --- | --- | --- |
| The mixed migration, s | 47.1, 46.7, 48.6 | 46.1, 38.1, 41.7 | |
| Shuffled `COPY`, thousand rows/s | 82, 76, 87 | 67, 79, 86 | 108, 102, 108 |
| An import's first copy, thousand rows/s | 191, 203, 186 | | 410, 457, 446 |
| Lag p99 of 25 branches in a merge, ms | 101, 79, 111 | | |
