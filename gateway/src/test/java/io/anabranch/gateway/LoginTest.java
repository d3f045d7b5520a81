package io.anabranch.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.anabranch.base.Bytes;
import io.anabranch.base.SystemScheduler;
import io.anabranch.base.Wire;
import io.anabranch.model.schema.Schema;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Topology;
import io.anabranch.net.Transport;
import io.anabranch.net.memory.MemoryNetwork;
import io.anabranch.net.tcp.ClientPorts;
import io.anabranch.net.tcp.ClientTls;
import io.anabranch.protocol.BranchRequests;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.ShardRequests;
import io.anabranch.protocol.control.ScramVerifier;
import io.anabranch.protocol.control.SqlUsers;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLSocket;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.ssl.NonValidatingFactory;

/** Connects to a gateway that requires TLS, whose one shard is a fake and whose catalog is down. */
class LoginTest {
  private static final AtomicReference<ShardRequests.Notice> NOTICE =
      new AtomicReference<>(ShardRequests.Notice.NONE);
  private static final AtomicInteger LISTS_SENT = new AtomicInteger();
  private static final Map<String, DatabaseId> BRANCHES = new ConcurrentHashMap<>();
  private static final String STORE_PASSWORD = "only a test";
  private static final int CANCEL_REQUEST = 80877102;
  private static final int TLS_REQUEST = 80877103;
  private static final int TLS_ALERT = 21;
  private static MemoryNetwork network;
  private static Function<Boolean, Gateway> starter;
  private Gateway gateway;

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    var scheduler = new SystemScheduler();
    network = new MemoryNetwork(scheduler);
    List<List<NodeId>> shards = List.of(List.of(new NodeId("shard")));
    Transport shard = network.join(new NodeId("shard"), NodeKind.PRODUCTION_SHARD);
    shard.serve(
        0,
        ShardRequests.Locate.class,
        NodeKind.ANY,
        (_, _) -> CompletableFuture.completedFuture(new ShardRequests.Standing(true, 1)));
    shard.serve(
        0,
        ShardRequests.ReadNotice.class,
        NodeKind.ANY,
        (_, read) -> {
          LISTS_SENT.addAndGet(read.withContent() ? 1 : 0);
          return CompletableFuture.completedFuture(NOTICE.get());
        });
    shard.serve(
        0,
        ShardRequests.ReadSchema.class,
        NodeKind.ANY,
        (_, _) -> CompletableFuture.completedFuture(Schema.EMPTY));
    shard.serve(
        0,
        BranchRequests.ListNames.class,
        NodeKind.ANY,
        (_, _) ->
            CompletableFuture.completedFuture(
                new BranchRequests.Names(List.copyOf(BRANCHES.keySet()))));
    shard.serve(
        0,
        BranchRequests.Resolve.class,
        NodeKind.ANY,
        (_, resolve) -> CompletableFuture.completedFuture(BRANCHES.get(resolve.name())));
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    var ports = ClientPorts.apart();
    var tls = selfSigned(folder);
    starter =
        branches ->
            Gateway.start(
                new Gateway.Settings(address, tls, branches, folder),
                new Topology(shards, shards, List.of(new NodeId("catalog"))),
                network.join(new NodeId("gateway"), NodeKind.PRODUCTION_GATEWAY),
                ports,
                scheduler);
  }

  @AfterEach
  void stop() {
    gateway.close();
  }

  @BeforeEach
  void startGateway() {
    allow("ada");
    gateway = starter.apply(false);
  }

  @Test
  void theRightPasswordOverTlsGetsIn() throws SQLException {
    try (Connection connection =
            connect(
                "production?sslmode=require&options=-c%20statement_timeout%3D5s", "ada", "secret");
        var result =
            connection
                .createStatement()
                .executeQuery("SELECT current_user || current_setting('statement_timeout')")) {
      assertThat(result.next()).isTrue();
      assertThat(result.getString(1)).isEqualTo("ada5s");
    }
  }

  @Test
  void aLoginDoesNotFetchAListOfUsersThatTheGatewayHas() throws SQLException {
    connect("production?sslmode=require", "ada", "secret").close();
    int sent = LISTS_SENT.get();
    for (int login = 0; login < 5; login++) {
      connect("production?sslmode=require", "ada", "secret").close();
    }
    assertThat(LISTS_SENT).hasValue(sent);
  }

  @Test
  @Timeout(60)
  void anIdleGatewaySaysWhileItIsCutOff() throws Exception {
    connect("production?sslmode=require", "ada", "secret").close();
    assertThat(gateway.problem()).isNull();
    network.lose((_, _) -> true);
    try {
      while (gateway.problem() == null) {
        Thread.sleep(50);
      }
      assertThat(gateway.problem()).contains("no shard has answered");
    } finally {
      network.lose((_, _) -> false);
    }
    while (gateway.problem() != null) {
      Thread.sleep(50);
    }
  }

  @Test
  @Timeout(120)
  void aConnectionEndsWhenItsBranchHasToGiveItsNameUp() throws Exception {
    gateway.close();
    gateway = starter.apply(true);
    // The third has such a name by chance.
    BRANCHES.putAll(
        Map.of("x", new DatabaseId(7), "y", new DatabaseId(8), "forgotten-8", new DatabaseId(9)));
    try (Connection x = connect("x?sslmode=require", "ada", "secret");
        Connection y = connect("y?sslmode=require", "ada", "secret")) {
      BRANCHES.put("forgotten-7", BRANCHES.remove("x"));
      try (Connection renamed = connect("forgotten-7?sslmode=require", "ada", "secret")) {
        while (x.isValid(0)) {
          Thread.sleep(50);
        }
        assertThat(y.isValid(0)).isTrue();
        assertThat(renamed.isValid(0)).isTrue();
      }
    }
  }

  @Test
  void aLoginCanBeBoundToTheCertificate() throws SQLException {
    for (String binding : List.of("require", "disable")) {
      try (Connection connection =
          connect("production?sslmode=require&channelBinding=" + binding, "ada", "secret")) {
        assertThat(connection.isValid(10)).isTrue();
      }
    }
  }

  @Test
  void aClientThatMissedTheOfferOfBindingIsTurnedAway() throws Exception {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), gateway.port())) {
      Socket encrypted = encrypt(socket);
      var output = new DataOutputStream(encrypted.getOutputStream());
      String startup = "\0\3\0\0user\0ada\0\0";
      output.writeInt(startup.length() + 4);
      output.writeBytes(startup);
      respond(output, "SCRAM-SHA-256\0\0\0\0\ty,,n=,r=x");
      assertThat(new String(encrypted.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1))
          .contains("SCRAM-SHA-256-PLUS", "channel binding negotiation error");
    }
  }

  @Test
  void aClientThatSendsNoFirstResponseGetsAnEmptyChallenge() throws Exception {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), gateway.port())) {
      Socket encrypted = encrypt(socket);
      var output = new DataOutputStream(encrypted.getOutputStream());
      var input = new DataInputStream(encrypted.getInputStream());
      String startup = "\0\3\0\0user\0ada\0\0";
      output.writeInt(startup.length() + 4);
      output.writeBytes(startup);
      assertThat(nextMessage(input)).contains("SCRAM-SHA-256");

      respond(output, "SCRAM-SHA-256\0\377\377\377\377");
      assertThat(nextMessage(input)).isEqualTo("R\0\0\0\13");
      respond(output, "n,,n=,r=x");
      assertThat(nextMessage(input)).startsWith("R\0\0\0\13r=x");
    }
  }

  private static void respond(DataOutputStream output, String response) throws IOException {
    output.write('p');
    output.writeInt(response.length() + 4);
    output.writeBytes(response);
  }

  private static String nextMessage(DataInputStream input) throws IOException {
    return (char) input.read()
        + new String(input.readNBytes(input.readInt() - 4), StandardCharsets.ISO_8859_1);
  }

  /** Java takes a bare end of the stream for a clean one, so this looks at the raw bytes. */
  @Test
  void anEncryptedCancelEndsWithAnAlert() throws Exception {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), gateway.port())) {
      encrypt(socket)
          .getOutputStream()
          .write(ByteBuffer.allocate(16).putInt(16).putInt(CANCEL_REQUEST).array());
      assertThat(socket.getInputStream().read()).isEqualTo(TLS_ALERT);
    }
  }

  @Test
  void everyoneElseIsTurnedAway() {
    assertRefused(
        "28000", "requires TLS", () -> connect("production?sslmode=disable", "ada", "secret"));
    assertRefused(
        "28P01",
        "authentication failed",
        () -> connect("production?sslmode=require", "ada", "wrong"));
    assertRefused(
        "28P01",
        "authentication failed",
        () -> connect("production?sslmode=require", "nobody", "secret"));
    assertRefused(
        "3D000",
        "serves production",
        () -> connect("some-branch?sslmode=require", "ada", "secret"));
  }

  /** The end of TLS 1.2 must be answered, and that waits for a session which is writing. */
  @Test
  void aClientThatLeavesWithoutReadingHidesNoOtherThatHasGone() throws Exception {
    String database = "production?sslfactory=" + ExposedTls.class.getName();
    Connection deaf = connect(database, "ada", "secret");
    askAndLeave(ExposedTls.last, "SELECT generate_series(1, 9999), repeat('x', 99999)");
    Connection other = connect(database, "ada", "secret");
    other.createStatement().execute("SELECT pg_sleep(1.5)");
    askAndLeave(ExposedTls.last, "SELECT pg_sleep(600)");

    ExposedTls.last.setSoTimeout(30_000);
    assertThat(ExposedTls.last.getInputStream().read()).isEqualTo(-1);
    other.abort(Runnable::run);
    deaf.abort(Runnable::run);
  }

  /** Lets a test go on with a connection that the driver has logged in. */
  public static final class ExposedTls extends NonValidatingFactory {
    private static SSLSocket last;

    public ExposedTls(String argument) throws GeneralSecurityException {
      super(argument);
    }

    @Override
    public Socket createSocket(Socket socket, String host, int port, boolean closes)
        throws IOException {
      last = (SSLSocket) super.createSocket(socket, host, port, closes);
      last.setEnabledProtocols(new String[] {"TLSv1.2"});
      return last;
    }
  }

  private static void askAndLeave(Socket socket, String sql) throws IOException {
    byte[] text = (sql + '\0').getBytes(StandardCharsets.UTF_8);
    var query = ByteBuffer.allocate(5 + text.length).put((byte) 'Q').putInt(4 + text.length);
    socket.getOutputStream().write(query.put(text).array());
    socket.shutdownOutput();
  }

  @Test
  void aRemovedUserLosesARunningSession() throws SQLException {
    try (Connection connection = connect("production", "ada", "secret")) {
      allow("grace");
      assertRefused(
          "57P01",
          "credentials were revoked",
          () -> connection.createStatement().execute("SELECT pg_sleep(50)"));
      assertThat(connection.isValid(10)).isFalse();
    }
  }

  @Test
  void anIdleTransactionEndsAtItsTimeout() throws Exception {
    try (Connection connection = connect("production", "ada", "secret")) {
      connection.createStatement().execute("SET idle_in_transaction_session_timeout = 50; BEGIN");
      Thread.sleep(Duration.ofSeconds(1));
      assertRefused(
          "25P03", "idle-in-transaction", () -> connection.createStatement().execute("COMMIT"));
    }
  }

  @Test
  void aStoppingGatewayLetsATransactionEnd() throws SQLException {
    try (Connection idle = connect("production", "ada", "secret");
        Connection busy = connect("production", "ada", "secret")) {
      busy.createStatement().execute("BEGIN");
      var stopped = CompletableFuture.runAsync(gateway::close);
      assertRefused(
          "57P01",
          "stopping",
          () -> idle.unwrap(org.postgresql.PGConnection.class).getNotifications(0));
      busy.createStatement().execute("COMMIT");
      stopped.join();
      assertThat(busy.isValid(10)).isFalse();
    }
  }

  @Test
  void aHugeFirstPacketIsRefusedUnread() throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), gateway.port())) {
      new DataOutputStream(socket.getOutputStream())
          .write(ByteBuffer.allocate(4).putInt(Integer.MAX_VALUE).array());
      assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1))
          .contains("54000");
    }
  }

  private static void allow(String name) {
    long version = NOTICE.get().version() + 1;
    var users =
        new SqlUsers(
            version,
            List.of(
                new SqlUsers.SqlUser(name, false, ScramVerifier.of("secret", Bytes.utf8("salt")))));
    NOTICE.set(new ShardRequests.Notice(version, Wire.encode(SqlUsers.class, users)));
  }

  private Connection connect(String database, String user, String password) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + gateway.port() + "/" + database, user, password);
  }

  /** Uses TLS 1.2, which shows the type of each record. */
  private static Socket encrypt(Socket socket) throws Exception {
    socket.getOutputStream().write(ByteBuffer.allocate(8).putInt(8).putInt(TLS_REQUEST).array());
    assertThat(socket.getInputStream().read()).isEqualTo('S');
    var encrypted =
        (SSLSocket) new NonValidatingFactory("").createSocket(socket, "localhost", 0, false);
    encrypted.setEnabledProtocols(new String[] {"TLSv1.2"});
    return encrypted;
  }

  private static void assertRefused(String state, String words, ThrowingCallable call) {
    assertThatExceptionOfType(SQLException.class)
        .isThrownBy(call)
        .withMessageContaining(words)
        .extracting(SQLException::getSQLState)
        .isEqualTo(state);
  }

  private static ClientTls selfSigned(Path folder) throws Exception {
    Path store = folder.resolve("keys.p12");
    new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
            "-genkeypair",
            "-keyalg",
            "EC",
            "-dname",
            "CN=localhost",
            "-keystore",
            store.toString(),
            "-storepass",
            STORE_PASSWORD)
        .start()
        .waitFor();
    var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(
        KeyStore.getInstance(store.toFile(), STORE_PASSWORD.toCharArray()),
        STORE_PASSWORD.toCharArray());
    return new ClientTls(keys);
  }
}
