package io.anabranch.checker.faults;

import io.anabranch.checker.history.Event;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Gives each node a network namespace, with this process's own as the router between them, which
 * can then drop packets silently. Clients are on the router. Nothing leads out of these namespaces.
 * The addresses decide whether nodes use TLS: loopback ones, routed between the namespaces, spare
 * every command its handshake.
 */
final class Network {
  /** Four ids in the trail of an account. */
  private static final Pattern TRAIL = Pattern.compile("[0-9]{32}");

  private static final String CABLE = "node";

  private final String prefix;

  /** Stands for the clients, the command line and every node. */
  private final String everyone;

  private final List<List<String>> rules = new ArrayList<>();
  private int attached;

  Network(boolean tls) throws IOException {
    prefix = tls ? "10.20." : "127.20.";
    everyone = prefix + "0.0/16";
    if (!Files.readString(Path.of("/proc/net/route")).lines().skip(1).toList().isEmpty()) {
      throw new IllegalStateException(
          "run in new network and mount namespaces, as scripts/faults does");
    }
    Files.writeString(Path.of("/proc/sys/net/ipv4/ip_forward"), "1");
    routeLoopback(List.of());
    Programs.run("mount", "--mkdir", "-t", "tmpfs", "none", "/run/netns");
  }

  /** Makes the namespace of a machine, and returns the machine's address. */
  String attach(String id) {
    int number = ++attached;
    String subnet = prefix + number + ".";
    String cable = CABLE + number;
    Programs.run("ip", "netns", "add", id);
    routeLoopback(List.of("ip", "netns", "exec", id));
    Programs.run("ip", "link", "add", cable, "type", "veth", "peer", "name", "eth0", "netns", id);
    Programs.run("ip", "address", "add", subnet + "1/24", "scope", "global", "dev", cable);
    Programs.run("ip", "link", "set", cable, "up");
    Programs.run(
        "ip", "-n", id, "address", "add", subnet + "2/24", "scope", "global", "dev", "eth0");
    Programs.run("ip", "-n", id, "link", "set", "eth0", "up");

    Programs.run("ip", "-n", id, "route", "add", "default", "via", subnet + "1");
    return subnet + "2";
  }

  void isolate(Machine machine) {
    mute(machine);
    deafen(machine);
  }

  /** Loses what the machine sends to other nodes. */
  void mute(Machine machine) {
    drop("from", machine.host(), "to", everyone);
  }

  void deafen(Machine machine) {
    drop("from", everyone, "to", machine.host());
  }

  void separate(Machine one, Machine other) {
    drop("from", one.host(), "to", other.host());
    drop("from", other.host(), "to", one.host());
  }

  /** Stops the connections that others open to the machine. Its own still work both ways. */
  void blockIncoming(Machine machine) {
    drop("to", machine.host(), "ipproto", "tcp", "dport", "" + machine.port());
  }

  void blockOutgoing(Machine machine) {
    drop("from", machine.host(), "ipproto", "tcp", "dport", "" + machine.port());
  }

  /** Limits what the machine receives, until {@link #widen}. */
  void narrow(Machine machine, int megabits) {
    Programs.run(
        "tc",
        "qdisc",
        "add",
        "dev",
        cable(machine),
        "root",
        "tbf",
        "rate",
        megabits + "mbit",
        "burst",
        "1mb",
        "latency",
        "20ms");
  }

  void widen(Machine machine) {
    Programs.run("tc", "qdisc", "delete", "dev", cable(machine), "root");
  }

  private String cable(Machine machine) {
    String host = machine.host();
    return CABLE + host.substring(prefix.length(), host.lastIndexOf('.'));
  }

  /** Listens for a moment to what the machine and another send each other. */
  Event.Overheard overhear(Machine one, Machine other) throws IOException {
    Process listener =
        new ProcessBuilder(
                "timeout",
                "3",
                "tcpdump",
                "-i",
                "any",
                "-n",
                "-A",
                "-l",
                "host",
                one.host(),
                "and",
                "host",
                other.host())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    List<String> lines = listener.inputReader(StandardCharsets.ISO_8859_1).lines().toList();
    return new Event.Overheard(
        lines.stream().filter(line -> line.contains(one.host())).count(),
        lines.stream().filter(TRAIL.asPredicate()).count());
  }

  void heal() {
    rules.forEach(rule -> change("delete", rule));
    rules.clear();
  }

  private static void routeLoopback(List<String> inside) {
    String script =
        "echo 1 >/proc/sys/net/ipv4/conf/all/route_localnet && ip link set lo up && ip address delete 127.0.0.1/8 dev lo && ip address add 127.0.0.1/32 dev lo";
    Programs.run(Stream.concat(inside.stream(), Stream.of("sh", "-c", script)).toArray());
  }

  private void drop(String... selector) {
    change("add", List.of(selector));
    rules.add(List.of(selector));
  }

  private static void change(String verb, List<String> selector) {
    Programs.run(
        Stream.of(List.of("ip", "rule", verb), selector, List.of("blackhole"))
            .flatMap(List::stream)
            .toArray());
  }
}
