/** The three-way merge of schemas, its conflicts, and its result as SQL. It reads no rows. */
package io.anabranch.merge;
