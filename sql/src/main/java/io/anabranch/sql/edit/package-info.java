/** Applies DDL to a schema, and gives the change as a value. */
package io.anabranch.sql.edit;
