/** Stores production's change log. */
package io.anabranch.store.log;
