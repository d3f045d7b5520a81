package io.anabranch.cli;

import io.anabranch.api.ApiClient;
import io.anabranch.api.ApiException;
import io.anabranch.api.Operation;
import io.anabranch.api.sql.RetryingSession;
import io.anabranch.bench.workload.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import picocli.CommandLine.ParentCommand;

/** A command directly under {@code anabranch}. */
abstract class Subcommand {
  @SuppressWarnings("NullAway.Init") // picocli sets it.
  @ParentCommand
  Anabranch tool;

  Connection connect(String url) throws SQLException {
    return Database.of(Database.trusting(url, tool.authority()), List.of()).connect();
  }

  /** After a failure, the next try goes to a gateway that the catalog knows to be up. */
  RetryingSession.Login production(ApiClient client) {
    var url = new AtomicReference<>(client.url("production").url());
    return () -> {
      try {
        return connect(Objects.requireNonNull(url.get()));
      } catch (SQLException e) {
        try {
          url.set(client.url("production").url());
        } catch (ApiException unanswered) {
          e.addSuppressed(unanswered);
        }
        throw e;
      }
    };
  }

  /** Waits for an operation to end, and shows its progress. */
  void follow(ApiClient client, Operation operation) {
    try (var progress = tool.progress()) {
      client.await(operation, progress::update);
    }
  }
}
