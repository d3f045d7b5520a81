/** Logs a transaction's commit or vote, and settles those whose outcome is in doubt. */
package io.anabranch.shard.commit;
