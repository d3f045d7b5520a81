package io.anabranch.gateway.session;

import io.anabranch.base.SqlException;
import io.anabranch.model.schema.Schema;
import io.anabranch.protocol.client.ShardSession;
import io.anabranch.protocol.client.StaleSchemaException;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Keeps a stale schema from a session's client. A gateway plans on the schema that it has cached,
 * and a shard refuses a plan that is behind. Whatever reaches the client without a shard having
 * seen its plan, be it a result, an error, a type or an effect, is confirmed here. Nothing else in
 * a session reads the schema anew. A cancel ends each wait.
 */
public final class Confirmation {
  private final Session session;
  private final ShardSession shards;
  private boolean behindOwnDdl;

  Confirmation(Session session, ShardSession shards) {
    this.session = session;
    this.shards = shards;
  }

  /** Returns a schema that includes every finished switch, whatever snapshot the session has. */
  public Schema newest() {
    Schema newest = shards.refreshSchema();
    behindOwnDdl = false;
    return newest;
  }

  void noteOwnDdl() {
    behindOwnDdl = true;
  }

  /** Returns whether the cached schema may lack DDL that this session has committed. */
  public boolean isBehindOwnDdl() {
    return behindOwnDdl;
  }

  /** Returns whether work on this version must be done again. A snapshot keeps its schema. */
  public boolean isStale(long version) {
    return session.isolation().transactionSchema() == null && newest().version() > version;
  }

  /** Has the running statement planned again, if its version is stale. */
  public void require(long version) {
    if (isStale(version)) {
      throw new StaleSchemaException(session.schema());
    }
  }

  /**
   * Does repeatable work on the cached schema. If it fails, or gives what no shard will see, it is
   * done again unless that schema is confirmed.
   */
  public <T> T of(Function<Schema, T> work, Predicate<T> goesUnseen) {
    Schema cached = session.schema();
    T result;
    try {
      result = work.apply(cached);
    } catch (SqlException e) {
      if (!isStale(cached.version())) {
        throw e;
      }
      return work.apply(session.schema());
    }
    return goesUnseen.test(result) && isStale(cached.version())
        ? work.apply(session.schema())
        : result;
  }
}
