/** Prints schemas and expressions as SQL that reads back the same. */
package io.anabranch.sql.print;
