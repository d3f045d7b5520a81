package io.anabranch.model.type;

import com.google.common.hash.Hashing;
import io.anabranch.base.Appended;
import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One version of an enum type. Every column and expression of the type points to it, so rows are
 * read and converted without a schema at hand.
 *
 * @param labels in their declared order
 */
@Appended
public record EnumType(long id, String name, List<Label> labels) {
  /** The most values of one type, which bounds the size of every plan that uses it. */
  public static final int MAX_LABELS = 1000;

  /** PostgreSQL numbers the objects that users create from here. */
  public static final int FIRST_OID = 16384;

  private static final int DIGITS = 256;

  public EnumType {
    labels = List.copyOf(labels);
  }

  /**
   * One value of an enum.
   *
   * @param id outlives a rename. It derives from the first text, so that two branches which add the
   *     same value agree on it
   * @param position what rows and keys store. Positions sort in the declared order, and there is
   *     room between any two, so adding a value changes no other
   */
  public record Label(long id, Bytes position, String text) {
    public Label withText(String newText) {
      return new Label(id, position, newText);
    }

    @Override
    public String toString() {
      return text;
    }
  }

  public Type asType() {
    return new Type(Type.Kind.ENUM, -1, -1, this);
  }

  public int oid() {
    return Math.toIntExact(FIRST_OID + id);
  }

  public Optional<Label> findLabel(String text) {
    for (Label label : labels) {
      if (label.text.equals(text)) {
        return Optional.of(label);
      }
    }
    return Optional.empty();
  }

  public Optional<Label> findLabel(long labelId) {
    for (Label label : labels) {
      if (label.id == labelId) {
        return Optional.of(label);
      }
    }
    return Optional.empty();
  }

  Label parse(String text) {
    return findLabel(text).orElseThrow(() -> invalid(text));
  }

  /** Returns this version's label for a value of another version. */
  public Label adopt(Label other) {
    return findLabel(other.id).orElseThrow(() -> invalid(other.text));
  }

  Label decode(byte[] bytes, int from, int length) {
    int low = 0;
    int high = labels.size() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      byte[] position = labels.get(middle).position.array();
      int order = Arrays.compareUnsigned(position, 0, position.length, bytes, from, from + length);
      if (order == 0) {
        return labels.get(middle);
      }
      if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    throw new SqlException(SqlState.DATA_CORRUPTED, "a stored value is not one of enum " + name);
  }

  /** Returns whether another version stores each of this one's values in the same bytes. */
  boolean isStoredAlikeIn(EnumType other) {
    int found = 0;
    for (Label label : other.labels) {
      if (found < labels.size()
          && labels.get(found).id == label.id
          && labels.get(found).position.equals(label.position)) {
        found++;
      }
    }
    return found == labels.size();
  }

  /** Returns whether a text that both versions accept names one value here and another there. */
  public boolean reassignsTextsOf(EnumType other) {
    return labels.stream()
        .anyMatch(
            label -> other.findLabel(label.text).filter(old -> old.id != label.id).isPresent());
  }

  public EnumType withName(String newName) {
    return new EnumType(id, newName, labels);
  }

  public EnumType withText(long labelId, String text) {
    return new EnumType(
        id,
        name,
        labels.stream().map(label -> label.id == labelId ? label.withText(text) : label).toList());
  }

  /** Returns the type with a new value at an index. */
  public EnumType withNewLabel(int index, String text) {
    long labelId =
        Hashing.farmHashFingerprint64().hashString(text, StandardCharsets.UTF_8).asLong();
    while (findLabel(labelId).isPresent()) {
      labelId++;
    }
    return withLabel(index, new Label(labelId, Bytes.EMPTY, text));
  }

  /**
   * Returns the type with another version's value at an index. It keeps its position if that fits.
   */
  public EnumType withLabel(int index, Label label) {
    if (labels.size() >= MAX_LABELS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "an enum can have at most " + MAX_LABELS + " values");
    }
    Bytes low = index == 0 ? Bytes.EMPTY : labels.get(index - 1).position;
    Bytes high = index == labels.size() ? null : labels.get(index).position;
    boolean fits =
        low.compareTo(label.position) < 0 && (high == null || label.position.compareTo(high) < 0);
    List<Label> more = new ArrayList<>(labels);
    more.add(
        index,
        fits
            ? label
            : new Label(
                label.id, between(low.array(), high == null ? null : high.array()), label.text));
    return new EnumType(id, name, more);
  }

  /**
   * Positions are the digits of fractions, and never end in zero. Most values are appended, which
   * takes the smallest step, and one that goes between two others halves the gap.
   */
  private static Bytes between(byte[] low, byte @Nullable [] high) {
    byte[] bound = high;
    for (int at = 0; ; at++) {
      int below = at < low.length ? low[at] & 0xFF : 0;
      int above = bound == null ? DIGITS : bound[at] & 0xFF;
      if (above - below > 1) {
        byte[] position = Arrays.copyOf(low, at + 1);
        position[at] = (byte) (high == null ? below + 1 : (below + above) / 2);
        return Bytes.wrap(position);
      }
      if (above > below) {
        bound = null;
      }
    }
  }

  private SqlException invalid(String text) {
    return new SqlException(
        SqlState.INVALID_TEXT_REPRESENTATION,
        "invalid input value for enum %s: \"%s\"".formatted(asType().sqlName(), text));
  }
}
