package io.anabranch.protocol.sql;

import com.google.common.collect.ImmutableMap;
import io.anabranch.base.WireTag;
import io.anabranch.model.schema.ForeignKey;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Which foreign keys wait for the commit, as SET CONSTRAINTS has left them.
 *
 * @param named by a key's id, whether it is deferred
 * @param restrictsAtEnd true if RESTRICT must wait for the end of the present statement, a later
 *     part of which may add children; otherwise null
 */
public record Deferral(Others others, Map<Long, Boolean> named, @Nullable Boolean restrictsAtEnd) {
  public static final Deferral AS_DECLARED = new Deferral(Others.AS_DECLARED, Map.of());
  public static final Deferral ALL = new Deferral(Others.DEFERRED, Map.of());
  public static final Deferral NONE = new Deferral(Others.IMMEDIATE, Map.of());

  /** What holds for the deferrable keys that are not named. */
  public enum Others {
    @WireTag(1)
    AS_DECLARED,
    @WireTag(2)
    DEFERRED,
    @WireTag(3)
    IMMEDIATE
  }

  public Deferral(Others others, Map<Long, Boolean> named) {
    this(others, named, null);
  }

  public Deferral restrictingAtEnd() {
    return new Deferral(others, named, true);
  }

  public boolean defers(ForeignKey key) {
    return key.isDeferrable()
        && named.getOrDefault(
            key.id(),
            others == Others.AS_DECLARED ? key.isInitiallyDeferred() : others == Others.DEFERRED);
  }

  public Deferral with(ForeignKey key, boolean deferred) {
    return new Deferral(
        others,
        ImmutableMap.<Long, Boolean>builder()
            .putAll(named)
            .put(key.id(), deferred)
            .buildKeepingLast());
  }
}
