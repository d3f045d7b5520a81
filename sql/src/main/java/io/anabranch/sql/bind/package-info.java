/** Turns a parsed expression into a typed one. */
package io.anabranch.sql.bind;
