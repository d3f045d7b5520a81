package io.anabranch.cli;

import io.anabranch.api.ApiClient;
import io.anabranch.api.Operation;
import io.anabranch.bench.workload.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import picocli.CommandLine.ParentCommand;

/** A command directly under {@code anabranch}. */
abstract class Subcommand {
  @SuppressWarnings("NullAway.Init") // picocli sets it.
  @ParentCommand
  Anabranch tool;

  Connection connect(String url) throws SQLException {
    return Database.of(Database.trusting(url, tool.authority()), List.of()).connect();
  }

  /** Waits for an operation to end, and shows its progress. */
  void follow(ApiClient client, Operation operation) {
    try (var progress = tool.progress()) {
      client.await(operation, progress::update);
    }
  }
}
