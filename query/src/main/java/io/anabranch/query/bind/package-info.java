/**
 * Turns a query's syntax into the algebra: names are resolved, types are checked, and parameters
 * get their types, in PostgreSQL's order and with its errors.
 */
package io.anabranch.query.bind;
