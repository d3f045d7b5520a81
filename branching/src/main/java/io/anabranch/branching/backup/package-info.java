/**
 * A production replica's part in backups: it sends its log and its files, and rebuilds from them.
 */
package io.anabranch.branching.backup;
