/** One process of a cluster: its folder, its memory, and the services that its role runs. */
package io.anabranch.node;
