package io.anabranch.checker.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Gives each node a network namespace, with this process's own as the router between them, which
 * can then drop packets silently. Clients are on the router. The addresses are loopback ones,
 * routed between the namespaces, because a TLS handshake for every command would take most of the
 * machine.
 */
final class Network {
  /** Stands for the clients, the command line and every node. */
  private static final String EVERYONE = "127.20.0.0/16";

  private final List<List<String>> rules = new ArrayList<>();

  Network() throws IOException {
    if (!Files.readString(Path.of("/proc/net/route")).lines().skip(1).toList().isEmpty()) {
      throw new IllegalStateException(
          "run in new network and mount namespaces, as scripts/faults does");
    }
    Files.writeString(Path.of("/proc/sys/net/ipv4/ip_forward"), "1");
    routeLoopback(List.of());
    Programs.run("mount", "--mkdir", "-t", "tmpfs", "none", "/run/netns");
  }

  /** Makes the namespace of a node, and returns the node's address. */
  String attach(String id, int number) {
    String subnet = "127.20." + number + ".";
    String cable = "node" + number;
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
    drop("from", machine.host(), "to", EVERYONE);
  }

  void deafen(Machine machine) {
    drop("from", EVERYONE, "to", machine.host());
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
