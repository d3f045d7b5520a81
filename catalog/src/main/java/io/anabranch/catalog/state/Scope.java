package io.anabranch.catalog.state;

import java.util.Set;

/**
 * What a diff was shown to do, and so all that an approval of it covers.
 *
 * @param effects as {@link io.anabranch.merge.Effects} lists them
 * @param supersedes the merges whose kept values it would destroy, by ending their chance to revert
 */
public record Scope(Set<String> effects, Set<Long> supersedes) {
  public static final Scope NONE = new Scope(Set.of(), Set.of());
}
