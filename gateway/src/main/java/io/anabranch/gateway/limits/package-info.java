/** The bounds on what one client may send and hold. */
package io.anabranch.gateway.limits;
