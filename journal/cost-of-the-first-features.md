# What the new planner, locks and history marks cost a plain statement

Four changes of 0.4.0 lie on the path of every statement: the algebra, a lock table with four modes, the marks that shards exchange in a shared commit, and stamps in the change log.
None was timed as it was written, and a statement by key must be no slower than in 0.3.0.

**Method.** a7eaf504 against 645ca1f0, alternately, three runs each, on an otherwise idle virtual machine (AMD EPYC). Two shards of three replicas with `--memory 2GB` shared 8 cores, and pgbench had 4 others, with 32 prepared clients.
The table had 400,000 rows of `(k int, n bigint, m text)`. Each load was warmed for 7 s and then timed for 6. Reads and updates drew Zipf keys. A transfer updates two uniform keys in a transaction, and a range is 20 rows from a key, over both shards.
The transfers summed to zero in every run; other answers were not checked.

| pair | version | reads/s | updates/s | transfers/s | ranges/s | deleting all rows | processors waited for the host |
| --- | --- | --: | --: | --: | --: | --: | --: |
| 1 | old | 9,897 | 4,462 | 877 | 4,830 | 7.9 s | 197 s |
| 1 | new | 18,775 | 8,367 | 1,921 | 3,650 | 9.6 s | 47 s |
| 2 | old | 17,380 | 7,822 | 3,000 | 7,755 | 4.1 s | 35 s |
| 2 | new | 25,877 | 11,171 | 2,858 | 7,535 | 5.3 s | 0.1 s |
| 3 | old | 23,325 | 10,076 | 2,960 | 6,839 | 4.5 s | 0.2 s |
| 3 | new | 23,864 | 9,822 | 2,849 | 6,871 | 5.4 s | 0.2 s |

**Reading.** The medians would credit the new code with 37% more reads. That is the host, which took processors away during the first three runs. In the quiet runs, reads, updates and ranges show no difference.
Transfers are about 4% slower, which so few runs cannot tell from noise. The large delete is 18 to 31% slower in every pair. The likely cause is that at 645ca1f0 a delete locks a row and its key apart, and so stages two entries for each row.

The four changes were not timed one by one.
