/** What a shard of production holds: its tables and its change log, which it lends and trims. */
package io.anabranch.branching.production;
