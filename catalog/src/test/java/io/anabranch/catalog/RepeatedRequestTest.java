package io.anabranch.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.api.ApiClient;
import io.anabranch.api.Endpoint;
import io.anabranch.api.Json;
import io.anabranch.api.MergeStatus.State;
import io.anabranch.api.Problem;
import io.anabranch.api.Role;
import io.anabranch.api.Users;
import io.anabranch.catalog.http.HttpApi;
import io.anabranch.catalog.service.ApiCall;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** One idempotency key is one effect, and a command reaches only the merge that it is meant for. */
class RepeatedRequestTest extends CatalogFixture {
  private static final String MERGE = "/branches/b/merge/";

  @Test
  void noRepeatOfAMergeCommandReachesALaterMerge() throws Exception {
    catalog.createBranch(admin, "b");
    catalog.ddl("b", "ALTER TABLE t ADD a int");
    catalog.production.building = true;
    List<String> verbs =
        List.of("request", "approve", "apply", "pause", "resume", "swap", "cancel");
    for (String verb : verbs) {
      assertThat(send("POST", MERGE + verb, "").statusCode()).as(verb).isEqualTo(200);
    }
    long first = catalog.settle("b").id();
    catalog.production.building = false;
    catalog.restartAll();

    catalog.ddl("b", "ALTER TABLE t DROP v");
    repeat(verbs, first, State.CANCELLED);
    admin.requestMerge("b");
    repeat(verbs, first, State.REQUESTED);
    admin.approveMerge("b", null);
    repeat(verbs, first, State.APPROVED);
    catalog.merge("b", true);
    repeat(verbs, first, State.READY);
  }

  private void repeat(List<String> verbs, long first, State stays) throws Exception {
    for (String verb : verbs) {
      assertThat(send("POST", MERGE + verb, "").body()).as(verb).contains("\"id\":" + first + ",");
      assertThat(admin.mergeStatus("b").state()).as(verb).isEqualTo(stays);
    }
  }

  @Test
  void aCommandThatNamesAnotherMergeIsRefused() throws Exception {
    catalog.approved("b", "ALTER TABLE t ADD a int");
    long first = admin.cancelMerge("b").id();
    admin.requestMerge("b");
    admin.approveMerge("b", null);
    catalog.merge("b", true);

    for (String verb : List.of("apply", "pause", "resume", "swap", "cancel")) {
      assertThat(send("POST", MERGE + verb, "{\"id\":" + first + "}").body())
          .contains("not the one that you saw");
    }
    assertThat(admin.mergeStatus("b").state()).isEqualTo(State.READY);
  }

  @Test
  void aRepeatUndoesNoLaterChangeToAUser() throws Exception {
    String administrator = "{\"roles\":[\"administrator\"]}";
    send("POST", "/users/guest", administrator);
    send("PUT", "/users/guest/roles", administrator);
    admin.setRoles("guest", List.of(Role.DEVELOPER));

    send("PUT", "/users/guest/roles", administrator);
    String again = send("POST", "/users/guest", administrator).body();
    assertThat(catalog.client(Json.readAnswer(Users.Token.class, again).token()).me().roles())
        .containsExactly(Role.DEVELOPER);

    send("POST", "/users/guest/token", "");
    String newest = admin.replaceToken("guest").token();
    assertThat(send("POST", "/users/guest/token", "").statusCode()).isEqualTo(409);
    assertThat(catalog.client(newest).me().name()).isEqualTo("guest");

    admin.removeUser("guest");
    assertThat(send("POST", "/users/guest", administrator).statusCode()).isEqualTo(409);
    assertThat(admin.users().users()).extracting(Users.User::name).containsExactly("admin");
  }

  @Test
  void aKeyWithAnotherBodyIsAnError() throws Exception {
    assertThat(send("POST", "/branches/b", "").statusCode()).isEqualTo(200);
    assertThat(send("POST", "/branches/b", "{\"paused\": false}").statusCode()).isEqualTo(200);
    assertThat(send("POST", "/branches/b", "{\"paused\": true}").body()).contains("another body");
  }

  @Test
  void aCopyThatASilentReplicaHeldDoesNothingWhenItArrives() throws Exception {
    catalog.createBranch(admin, "b");
    catalog.ddl("b", "ALTER TABLE t DROP v");
    var held = new CopyOnWriteArrayList<ApiCall>();
    String token;
    try (HttpApi silent =
        HttpApi.start(
            call -> {
              held.add(call);
              return ApiCall.Answer.of(new Problem(Problem.Kind.UNAVAILABLE, "silent"));
            },
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            null)) {
      List<URI> servers = new ArrayList<>(catalog.addresses());
      servers.addFirst(URI.create("http://127.0.0.1:" + silent.address().getPort()));
      Supplier<ApiClient> client = () -> new ApiClient(servers, TestCatalog.ADMIN_TOKEN, null);
      assertProblem(
          Problem.Kind.REFUSED, "no open merge", () -> client.get().approveMerge("b", null));
      token = client.get().addUser("billing", List.of(Role.APPLICATION)).token();
    }
    admin.requestMerge("b");

    assertThat(held).hasSize(2);
    for (ApiCall copy : held) {
      assertThat(send(copy).body()).contains("a later attempt");
    }
    assertThat(admin.mergeStatus("b").state()).isEqualTo(State.REQUESTED);
    assertThat(catalog.client(token).me().name()).isEqualTo("billing");
  }

  private HttpResponse<String> send(String method, String path, String body) throws Exception {
    return send(
        new ApiCall(method, Endpoint.PREFIX + path, TestCatalog.ADMIN_TOKEN, "the-same", 0, body));
  }

  private HttpResponse<String> send(ApiCall call) throws Exception {
    // The client waits for a leader, which a single request would not.
    admin.me();
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(
          HttpRequest.newBuilder(catalog.addresses().getLast().resolve(call.path()))
              .header("Authorization", "Bearer " + call.token())
              .header(Endpoint.REQUEST_ID, call.requestId())
              .header(Endpoint.ATTEMPT, Integer.toString(call.attempt()))
              .method(call.method(), HttpRequest.BodyPublishers.ofString(call.body(), UTF_8))
              .build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }
}
