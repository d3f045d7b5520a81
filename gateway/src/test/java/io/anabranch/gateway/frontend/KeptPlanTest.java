package io.anabranch.gateway.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.protocol.DatabaseId;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KeptPlanTest {
  @Test
  void aPlanOnANewerSchemaEndsThoseOfItsDatabaseOnOlderOnes() {
    List<KeptPlan<String>> kept = Stream.generate(KeptPlan<String>::new).limit(4).toList();
    kept.get(0).set("old", 1, new DatabaseId(7), 1);
    kept.get(1).set("other", 1, new DatabaseId(8), 1);
    kept.get(2).set("new", 1, new DatabaseId(7), 2);
    kept.get(3).set("new", 1, new DatabaseId(7), 2);
    assertThat(kept.stream().map(each -> each.get() != null))
        .containsExactly(false, true, true, true);
  }

  @Test
  void plansThatWouldFillTheHeapGiveWayToNewerOnes() {
    List<KeptPlan<String>> kept = Stream.generate(KeptPlan<String>::new).limit(100).toList();
    kept.forEach(each ->
        each.set("plan", Runtime.getRuntime().maxMemory() / kept.size(), DatabaseId.PRODUCTION, 0));
    assertThat(kept.getLast().get()).isEqualTo("plan");
    assertThat(kept.stream().filter(each -> each.get() != null)).hasSizeLessThan(10);
  }
}
