package io.anabranch.checker.faults;

import io.anabranch.checker.workload.Cycles.Course;
import java.util.List;
import java.util.stream.Stream;

/** A failpoint, the side on which it is armed, and the course of a cycle that reaches it. */
record Aim(String point, Side side, Course course) {
  private static final String BUILD =
      "build.started build.scanned build.merged build.range-done build.ingested build.loaded build.caught-up build.piece-read build.verified store.sweep";
  private static final String SWITCH =
      "switch.begun switch.built switch.ready switch.arming switch.armed switch.deciding switch.decided switch.swapping switch.swapped";

  static List<Aim> all() {
    return Stream.of(
            of(Side.PRODUCTION, Course.SEEDED, "seed.checkpointed"),
            of(
                Side.BRANCH,
                Course.SEEDED,
                "seed.begun transfer.file-copied seed.copied seed.staged store.imported seed.adopted"),
            of(Side.CONTROL, Course.SEEDED, "catalog.branch.seeded"),
            of(Side.PRODUCTION, Course.DIRECT, BUILD + " " + SWITCH),
            of(Side.BRANCH, Course.ANY, BUILD + " " + SWITCH + " feed.applied"),
            of(Side.PRODUCTION, Course.CANCELLED, "switch.cancelling switch.cancelled"),
            of(
                Side.CONTROL,
                Course.CANCELLED,
                "catalog.switch.cancelling catalog.switch.cancelled"),
            of(Side.PRODUCTION, Course.CONTESTED, "switch.objecting"),
            of(
                Side.PRODUCTION,
                Course.ANY,
                "commit.prepared commit.deciding commit.decided commit.concluding commit.concluded cut.held cut.marked"),
            of(
                Side.CONTROL,
                Course.ANY,
                "catalog.cut.announced catalog.cut.held catalog.cut.marked catalog.branch.started catalog.branch.dropped"),
            of(
                Side.CONTROL,
                Course.DIRECT,
                "catalog.switch.planned catalog.switch.begun catalog.switch.built catalog.switch.opened catalog.switch.armed catalog.switch.decided catalog.switch.finished"))
        .flatMap(aims -> aims)
        .toList();
  }

  private static Stream<Aim> of(Side side, Course course, String points) {
    return Stream.of(points.split(" ")).map(point -> new Aim(point, side, course));
  }

  @Override
  public String toString() {
    return point + " in " + side;
  }
}
