/**
 * The service that knows branches, merges and users. No read or write of rows passes through it.
 */
package io.anabranch.catalog;
