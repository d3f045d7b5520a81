package io.anabranch.cli;

import picocli.CommandLine.ParentCommand;

/** A command directly under {@code anabranch}. */
abstract class Subcommand {
  @SuppressWarnings("NullAway.Init") // picocli sets it.
  @ParentCommand
  Anabranch tool;
}
