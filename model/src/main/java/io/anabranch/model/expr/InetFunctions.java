package io.anabranch.model.expr;

import static io.anabranch.model.type.Type.Kind.BOOLEAN;
import static io.anabranch.model.type.Type.Kind.INET;
import static io.anabranch.model.type.Type.Kind.INTEGER;
import static io.anabranch.model.type.Type.Kind.TEXT;

import io.anabranch.model.type.Inet;
import java.util.function.BiPredicate;

/** The operators and functions of network addresses. */
final class InetFunctions {
  private InetFunctions() {}

  static void defineIn(Library library) {
    defineTest(library, ">>=", Inet::covers);
    defineTest(library, "<<=", (left, right) -> right.covers(left));
    defineTest(library, ">>", (left, right) -> left.covers(right) && !right.covers(left));
    defineTest(library, "<<", (left, right) -> right.covers(left) && !left.covers(right));
    defineTest(library, "&&", (left, right) -> left.covers(right) || right.covers(left));
    library.define("host", TEXT, INET).as(a -> ((Inet) a.value(0)).host());
    library.define("abbrev", TEXT, INET).as(a -> a.value(0).toString());
    library.define("masklen", INTEGER, INET).as(a -> (long) ((Inet) a.value(0)).bits());
    library.define("family", INTEGER, INET).as(a -> (long) ((Inet) a.value(0)).family());
  }

  private static void defineTest(Library library, String operator, BiPredicate<Inet, Inet> test) {
    library
        .define(operator, BOOLEAN, INET, INET)
        .as(a -> test.test((Inet) a.value(0), (Inet) a.value(1)));
  }
}
