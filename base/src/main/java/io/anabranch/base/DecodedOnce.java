package io.anabranch.base;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a deeply immutable record that is large and comes in many messages in a row. {@link Wire}
 * keeps the bytes of the last one that it decoded, so decoding that again is a comparison.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface DecodedOnce {}
