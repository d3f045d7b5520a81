package io.anabranch.checker.faults;

import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.History;
import io.anabranch.checker.history.Span;
import io.anabranch.checker.workload.Patience;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One node as a child process, with its address and its disk. */
final class Machine {
  private final String id;
  private final Side side;
  private final String host;
  private final int port;
  private final Disk disk;
  private final ProcessBuilder command;
  private final History history;
  private @Nullable Process process;
  private volatile boolean mayDie;
  private boolean retired;

  Machine(
      String id,
      Side side,
      String host,
      int port,
      Disk disk,
      ProcessBuilder command,
      History history) {
    this.id = id;
    this.side = side;
    this.host = host;
    this.port = port;
    this.disk = disk;
    this.command = command;
    this.history = history;
  }

  Side side() {
    return side;
  }

  String host() {
    return host;
  }

  int port() {
    return port;
  }

  Disk disk() {
    return disk;
  }

  long pid() {
    return Objects.requireNonNull(process).pid();
  }

  boolean isGateway() {
    return id.endsWith("gateway");
  }

  /** Returns the same node as a machine of its own, which another command starts. */
  Machine movedTo(String newHost, ProcessBuilder newCommand) {
    return new Machine(id, side, newHost, port, disk, newCommand, history);
  }

  /** Says whether a fault explains an exit. Any other exit is a breakdown. */
  void mayDie(boolean allowed) {
    mayDie = allowed;
  }

  /** Starts the node unless it runs, as a service manager would. */
  synchronized void start() {
    if (retired || (process != null && process.isAlive())) {
      return;
    }
    if (process != null && !mayDie) {
      history.add(
          new Event.Breakdown(Span.now(), id + " exited by itself with " + process.exitValue()));
    }
    process = Programs.start(command);
  }

  /** Starts a dead node with more options, this once. */
  synchronized void startWith(List<String> options) {
    List<String> usual = List.copyOf(command.command());
    command.command(Stream.concat(usual.stream(), options.stream()).toList());
    start();
    command.command(usual);
  }

  /** Kills the node for good, even if another thread is just recovering the cluster. */
  synchronized void retire() {
    retired = true;
    kill();
  }

  void kill() {
    end(Process::destroyForcibly);
  }

  /** Kills the node's worker, and returns whether it had one. */
  boolean killWorker() {
    List<ProcessHandle> workers = Objects.requireNonNull(process).descendants().toList();
    workers.forEach(ProcessHandle::destroyForcibly);
    return !workers.isEmpty();
  }

  void stopCleanly() {
    end(Process::destroy);
  }

  /** Begins a clean stop, and does not wait for it. */
  void askToStop() {
    mayDie = true;
    Objects.requireNonNull(process).destroy();
  }

  void pause() {
    signal("STOP");
  }

  void resume() {
    signal("CONT");
  }

  /** Delays each of the node's syncs, until the returned process is ended. */
  Process slowSyncs(int millis) {
    return Programs.start(
        new ProcessBuilder(
                "strace",
                "-f",
                "-qq",
                "-o",
                "/dev/null",
                "-e",
                "trace=fsync,fdatasync",
                "-e",
                "inject=fsync,fdatasync:delay_enter=" + millis + "ms",
                "-p",
                "" + pid())
            .inheritIO());
  }

  @Override
  public String toString() {
    return id;
  }

  private void end(Consumer<Process> signal) {
    Process ending = process;
    if (ending != null && (mayDie || ending.isAlive())) {
      mayDie = true;
      signal.accept(ending);
      Patience.until("the exit of " + id, () -> !ending.isAlive());
    }
  }

  private void signal(String name) {
    if (process != null && process.isAlive()) {
      Programs.run("kill", "-" + name, pid());
    }
  }
}
