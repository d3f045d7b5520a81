/** Which machines hold which replicas, as the catalog decides it and every node keeps it. */
package io.anabranch.net.layout;
