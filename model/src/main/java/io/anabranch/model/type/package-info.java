/** The SQL types: their values, order, casts, and text and binary forms. */
package io.anabranch.model.type;
