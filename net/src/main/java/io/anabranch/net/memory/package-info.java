/** A transport inside one process. */
package io.anabranch.net.memory;
