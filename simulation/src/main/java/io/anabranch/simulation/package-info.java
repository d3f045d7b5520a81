/** A seeded clock, network and disk, on which a whole cluster runs repeatably in one process. */
package io.anabranch.simulation;
