package io.anabranch.model.regex;

import io.anabranch.model.regex.Syntax.Anchor;
import io.anabranch.model.regex.Syntax.Piece;
import io.anabranch.model.regex.Syntax.Preference;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The states and edges of a regular expression, by Thompson's construction, cut into the {@link
 * Part}s that PostgreSQL cuts it into. It does not change once built.
 */
final class Automaton {
  private static final int MAX_STATES = 100_000;
  private static final Part.Inside PLAIN = new Part.Plain();

  /** An edge reads one character of a set, or else nothing, at a place where its anchor holds. */
  record Edge(int to, @Nullable IntPredicate reads, @Nullable Anchor anchor) {}

  private final List<List<Edge>> forward = new ArrayList<>();
  private final List<List<Edge>> backward = new ArrayList<>();
  private final Part whole;

  Automaton(Syntax syntax) {
    whole = build(syntax);
  }

  Part whole() {
    return whole;
  }

  int size() {
    return forward.size();
  }

  List<Edge> edges(int state, boolean forwards) {
    return (forwards ? forward : backward).get(state);
  }

  private Part build(Syntax syntax) {
    return switch (syntax) {
      case Syntax.OneOf(IntPredicate set) -> step(set, null);
      case Anchor anchor -> step(null, anchor);
      case Syntax.Sequence(List<Piece> pieces) -> sequence(pieces);
      case Syntax.Choice(List<Syntax> alternatives) ->
          choice(alternatives.stream().map(this::build).toList());
      case Syntax.Group(int number, Syntax inside) -> {
        Part part = build(inside);
        yield new Part(
            part.entry(),
            part.exit(),
            part.preference(),
            part.mixed(),
            new Part.Captured(number, part));
      }
    };
  }

  private Part step(@Nullable IntPredicate reads, @Nullable Anchor anchor) {
    Part part = new Part(state(), state(), Preference.NONE, false, PLAIN);
    forward.get(part.entry()).add(new Edge(part.exit(), reads, anchor));
    backward.get(part.exit()).add(new Edge(part.entry(), reads, anchor));
    return part;
  }

  private Part choice(List<Part> parts) {
    int entry = state();
    int exit = state();
    for (Part part : parts) {
      link(entry, part.entry());
      link(part.exit(), exit);
    }
    return new Part(
        entry,
        exit,
        Preference.LONGEST,
        areMixed(Preference.LONGEST, parts),
        parts.stream().anyMatch(Part::hasGroups) ? new Part.FirstOf(parts) : PLAIN);
  }

  /** Neighbours without groups take their text as one part, as long as their preferences agree. */
  private Part sequence(List<Piece> pieces) {
    List<Part> parts = new ArrayList<>();
    Part plain = step(null, null);
    for (Piece piece : pieces) {
      Part part = piece(piece);
      if (part.hasGroups() || part.mixed() || part.preference().opposes(plain.preference())) {
        parts.addAll(List.of(plain, part));
        plain = step(null, null);
      } else {
        plain = inTurn(List.of(plain, part));
      }
    }
    parts.add(plain);
    return inTurn(parts);
  }

  private Part inTurn(List<Part> parts) {
    Preference first = parts.getFirst().preference();
    for (int i = 1; i < parts.size(); i++) {
      link(parts.get(i - 1).exit(), parts.get(i).entry());
      first = first.orElse(parts.get(i).preference());
    }
    return new Part(
        parts.getFirst().entry(),
        parts.getLast().exit(),
        first,
        areMixed(first, parts),
        parts.stream().anyMatch(Part::hasGroups) ? new Part.InTurn(parts) : PLAIN);
  }

  private Part piece(Piece piece) {
    if (piece.max() == 0) {
      return step(null, null);
    }
    Part atom = build(piece.atom());
    Preference preference = piece.preference().orElse(atom.preference());
    if (piece.min() == 0) {
      return optional(atom, piece, piece.max(), preference);
    }

    // Only the last copy sets the groups, and all before it take their text as one part.
    int entry = state();
    int end = entry;
    for (int i = 1; i < piece.min(); i++) {
      end = after(end, build(piece.atom()));
    }
    if (piece.max() > piece.min()) {
      int more = piece.max() == Piece.UNBOUNDED ? piece.max() : piece.max() - piece.min();
      end = after(end, optional(build(piece.atom()), piece, more, preference));
    }
    return inTurn(List.of(new Part(entry, end, preference, false, PLAIN), atom));
  }

  private Part optional(Part first, Piece piece, int most, Preference preference) {
    List<Part> copies = new ArrayList<>(List.of(first));
    while (most != Piece.UNBOUNDED && copies.size() < most) {
      copies.add(build(piece.atom()));
    }
    // Each copy is followed by a part that holds the later ones, as in (x(x(x)?)?)?.
    Part whole = step(null, null);
    List<Part> rests = new ArrayList<>();
    for (Part copy : copies) {
      Part outer = rests.isEmpty() ? whole : rests.getLast();
      Part rest = step(null, null);
      link(after(after(outer.entry(), copy), rest), outer.exit());
      rests.add(rest);
    }
    if (most == Piece.UNBOUNDED) {
      link(first.exit(), first.entry());
      rests.set(0, whole);
    }
    return new Part(
        whole.entry(),
        whole.exit(),
        preference,
        areMixed(preference, copies),
        first.hasGroups() ? new Part.Repeated(copies, rests) : PLAIN);
  }

  private static boolean areMixed(Preference preference, List<Part> parts) {
    return parts.stream().anyMatch(part -> part.mixed() || part.preference().opposes(preference));
  }

  /** Lets a part follow a state, and returns its exit. */
  private int after(int state, Part part) {
    link(state, part.entry());
    return part.exit();
  }

  private void link(int from, int to) {
    forward.get(from).add(new Edge(to, null, null));
    backward.get(to).add(new Edge(from, null, null));
  }

  private int state() {
    if (size() == MAX_STATES) {
      throw RegexParser.tooComplex();
    }
    forward.add(new ArrayList<>(1));
    backward.add(new ArrayList<>(1));
    return size() - 1;
  }
}
