package io.anabranch.base;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a deeply immutable record, or such a field of one, of which a process would hold many
 * copies, such as one for each shard and branch. {@link Wire} decodes equal bytes to one object,
 * for as long as that lives.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.RECORD_COMPONENT})
public @interface Shared {}
