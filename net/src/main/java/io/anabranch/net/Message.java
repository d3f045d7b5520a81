package io.anabranch.net;

/** A record that one node sends to another without waiting for an answer. */
public interface Message {
  default Lane lane() {
    return Lane.CONTROL;
  }
}
