/** Says what a change of the schema would do to the statements that a gateway has run. */
package io.anabranch.gateway.check;
