package io.anabranch.base;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a deeply immutable record that is large and is part of many messages. {@link Wire} keeps
 * the bytes of each one for as long as it lives, so encoding it again is a copy.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface EncodedOnce {}
