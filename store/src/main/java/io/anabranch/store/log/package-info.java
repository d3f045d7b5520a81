/**
 * Stores production's change log beside the rows. What its entries say, and the requests that read
 * them, are in {@code branching.log}.
 */
package io.anabranch.store.log;
