/** Starts and stops a whole cluster on one machine. */
package io.anabranch.cli.local;
