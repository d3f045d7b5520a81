/** Decides where replicas go when machines are added, drained or lost, and has them moved there. */
package io.anabranch.catalog.moves;
