/** Works out which trees a schema needs, and which of them it can share or keep. */
package io.anabranch.branching.placement;
