/** What the catalog asks of production's replicas, to back them up or to restore them. */
package io.anabranch.backup;
