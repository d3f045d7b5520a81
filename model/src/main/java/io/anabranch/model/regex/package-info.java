/** PostgreSQL's regular expressions, without backtracking. */
package io.anabranch.model.regex;
