package io.anabranch.gateway.frontend;

import io.anabranch.gateway.session.Services;

/**
 * All that a gateway has learned from its shards: schemas, plans, cuts, users and serial values. It
 * knows them by numbers that a restore takes back and uses again, so it gives them up together,
 * with the connections that rest on them, once a shard has lost anything that it had seen.
 */
record Knowledge(Services services, Users users, StatementCache statements) {
  Knowledge(Services services, NewestUsers newest) {
    this(
        services,
        new Users(services.cluster(), services.scheduler(), newest),
        new StatementCache());
  }

  boolean isVoid() {
    return services.cluster().historyLost().isDone();
  }
}
