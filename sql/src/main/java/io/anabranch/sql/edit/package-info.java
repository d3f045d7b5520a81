/**
 * Applies DDL to a schema, and gives the change as a value. {@code SchemaEditor} is the way in. It
 * edits a {@code SchemaDraft}, through one class for each kind of object, such as {@code
 * ColumnEdits}.
 */
package io.anabranch.sql.edit;
