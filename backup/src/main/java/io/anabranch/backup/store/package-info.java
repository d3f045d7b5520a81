/** The places that can hold a backup: a folder, or a bucket of S3. */
package io.anabranch.backup.store;
