package io.anabranch.gateway.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Bytes;
import io.anabranch.base.version.Release;
import io.anabranch.base.version.VersionGate;
import io.anabranch.protocol.control.ScramVerifier;
import io.anabranch.protocol.control.SqlUsers;
import io.anabranch.protocol.control.SqlUsers.SqlUser;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Who gets in when the shards have an older list of users than the gateway has seen. */
class NewestUsersTest {
  private final SqlUser ada = user("ada", "secret");
  private final SqlUsers older =
      new SqlUsers(1, List.of(ada, user("eve", "secret"), user("bob", "leaked")));

  @BeforeEach
  void finishUpgrade() {
    new VersionGate(Release.VERSIONS, VersionGate.Level.of(Release.VERSIONS.newest()), _ -> {})
        .install();
  }

  @AfterEach
  void forgetVersion() {
    VersionGate.unsaved(Release.VERSIONS).install();
  }

  @Test
  void aRemovalOutlastsARestartUntilTheCatalogHasLostItToo(@TempDir Path folder) {
    var first = new NewestUsers(folder.resolve("users"));
    first.admit(new SqlUsers(3, List.of(ada, user("bob", "new"))));
    first.settle(3, () -> 3, Runnable::run).join();

    var restarted = new NewestUsers(folder.resolve("users"));
    assertThat(restarted.admit(older).users()).containsExactly(ada);
    restarted.settle(1, () -> 3, Runnable::run).join();
    assertThat(restarted.admit(older).users()).containsExactly(ada);
    restarted.settle(1, () -> 1, Runnable::run).join();
    assertThat(restarted.admit(older)).isEqualTo(older);
  }

  @Test
  void nobodyWaitsForASaveThatHangs(@TempDir Path folder) {
    var users = new NewestUsers(folder.resolve("users"));
    List<Runnable> hung = new ArrayList<>();
    users.admit(older);
    assertThat(users.settle(1, () -> 2, hung::add)).isNotDone();
    assertThat(users.admit(new SqlUsers(2, List.of(ada))).users()).containsExactly(ada);
    assertThat(users.settle(2, () -> 2, hung::add)).isNotDone();
    assertThat(hung).hasSize(1);
    assertThat(folder).isEmptyDirectory();

    hung.getFirst().run();
    assertThat(new NewestUsers(folder.resolve("users")).admit(older).users()).containsExactly(ada);
  }

  private static SqlUser user(String name, String password) {
    return new SqlUser(name, false, ScramVerifier.of(password, Bytes.utf8("salt")));
  }
}
