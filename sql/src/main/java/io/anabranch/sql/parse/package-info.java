/** Reads SQL text. */
package io.anabranch.sql.parse;
