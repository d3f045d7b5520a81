/** Requests between nodes, and who may send them, whatever carries them. */
package io.anabranch.net;
