/**
 * Answers each command: checks the caller's rights, records what is to be done, and reports on it.
 */
package io.anabranch.catalog.service;
