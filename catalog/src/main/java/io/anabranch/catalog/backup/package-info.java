/** The leader's duties for backups and restores. */
package io.anabranch.catalog.backup;
