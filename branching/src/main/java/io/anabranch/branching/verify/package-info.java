/** The checks of {@code branch verify}, each against an answer that is worked out afresh. */
package io.anabranch.branching.verify;
