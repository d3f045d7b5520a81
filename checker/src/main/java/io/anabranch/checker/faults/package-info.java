/** The faults, and the runs that cause them. */
package io.anabranch.checker.faults;
