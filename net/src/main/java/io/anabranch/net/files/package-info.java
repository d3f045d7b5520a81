/** Copies a folder from another node, checks it, and resumes after a failure. */
package io.anabranch.net.files;
