/** The files of a backup: their names, their contents and their checksums. */
package io.anabranch.backup.archive;
