/** Runs one statement on production in small transactions, as an ordinary SQL client. */
package io.anabranch.cli.backfill;
