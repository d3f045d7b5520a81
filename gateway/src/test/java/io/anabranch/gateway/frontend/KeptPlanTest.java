package io.anabranch.gateway.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KeptPlanTest {
  @Test
  void plansThatWouldFillTheHeapGiveWayToNewerOnes() {
    List<KeptPlan<String>> kept = Stream.generate(KeptPlan<String>::new).limit(100).toList();
    kept.forEach(each -> each.set("plan", Runtime.getRuntime().maxMemory() / kept.size()));
    assertThat(kept.getLast().get()).isEqualTo("plan");
    assertThat(kept.stream().filter(each -> each.get() != null)).hasSizeLessThan(10);
  }
}
