/** Reads and checks the cluster file, and finds the cluster that a command means. */
package io.anabranch.api.config;
