package io.anabranch.base;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a deeply immutable record that one value may hold in many places. {@link Wire} writes a
 * long one once, in an {@link Appendix}, and its hash in each place. This implies {@link Shared}
 * and {@link EncodedOnce}. The record must have a field that cannot be null.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Appended {}
