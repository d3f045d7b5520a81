package io.anabranch.gateway.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.SqlException;
import io.anabranch.base.version.Release;
import io.anabranch.base.version.VersionGate;
import io.anabranch.model.type.Type;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Which types a client may name for its parameters during an upgrade. */
class DeclaredTypesTest {
  @AfterEach
  void forgetVersion() {
    VersionGate.unsaved(Release.VERSIONS).install();
  }

  @Test
  void lettersWaitForTheUpgradeToFinish() {
    for (Type type : List.of(Type.LETTER, Type.LETTER.array())) {
      use(5);
      assertThatThrownBy(() -> DeclaredTypes.predefined(type.oid()))
          .isInstanceOf(SqlException.class)
          .hasMessageContaining("OID " + type.oid());
      assertThat(DeclaredTypes.predefined(Type.TEXT.oid())).isEqualTo(Type.TEXT);
      use(6);
      assertThat(DeclaredTypes.predefined(type.oid())).isEqualTo(type);
    }
  }

  private static void use(int version) {
    new VersionGate(Release.VERSIONS, VersionGate.Level.of(version), _ -> {}).install();
  }
}
