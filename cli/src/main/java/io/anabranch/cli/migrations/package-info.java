/** Copies a migration tool's history from a merged branch to production. */
package io.anabranch.cli.migrations;
