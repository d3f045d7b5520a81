/** Copies a running PostgreSQL into production and follows it, as an ordinary client of both. */
package io.anabranch.importer;
