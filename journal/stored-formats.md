# Holding the stored formats

Tags of enum constants and sealed subtypes were hashes of their names, so a rename would have changed a format and no test would have noticed. Each now carries
the same number in an annotation. Two tests hold the result: samples of every stored type as the released code encoded them, and whole folders that it left after a stop and after `kill -9`.

Within minutes, a change to one record dropped its tag. The error suggested a fresh number, that number was used, and released data no longer opened. The error now says that a
lost tag must be restored, and the samples catch the rest.

Seeds used to be a checkpoint with some families dropped, which left production's password verifiers in the family of records. Deleting keys would leave them in its files. So a seed
is a new database that is given only the trees and what describes them, and a record added later stays out unless somebody puts it in.
