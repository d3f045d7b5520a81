package io.anabranch.base;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The number by which {@link Wire} knows an enum constant, or a subtype of a sealed interface.
 *
 * <p>Stored data holds the number, so it must never change or pass to another choice. Any number
 * from 0 to 0xffffff will do that differs from those of the other choices.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.FIELD})
public @interface WireTag {
  int value();
}
