/** Statements as they were written, before any name is looked up. */
package io.anabranch.sql.syntax;
