/** The entries of production's change log, and the requests that read it. */
package io.anabranch.branching.log;
