/**
 * The leader's duties for backups and restores. {@code MomentDuty} fixes the moments, {@code
 * BackupDuty} drives the running backup, and {@code RestoreDriver} takes a restore through its
 * stages.
 */
package io.anabranch.catalog.backup;
