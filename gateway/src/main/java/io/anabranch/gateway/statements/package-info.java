/** The statements that a gateway has run, without their values, and how often. */
package io.anabranch.gateway.statements;
