/** The record of what clients sent and got back. */
package io.anabranch.checker.history;
