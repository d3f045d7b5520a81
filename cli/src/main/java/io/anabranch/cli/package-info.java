/** The command line. */
package io.anabranch.cli;
