# Copies of the LZ4 library piled up in the temporary folder

Found in the project's own records.

**How it showed.** Hundreds of `liblz4-java-*.so` files, one for each shard node that had been killed after a build.

**Cause.** The library unpacks itself, and deletes the copy at a clean exit. Its own sweep spares copies that have a lock file, which a killed process leaves too.

**Fix.** The copy is deleted as soon as it is mapped. Unlike RocksDB, the library cannot be told where to unpack, and the JVM's temporary folder is fixed before the node knows its own.

**Test.** `Lz4LibraryTest`.
