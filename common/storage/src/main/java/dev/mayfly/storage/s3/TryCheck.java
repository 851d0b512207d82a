package dev.mayfly.storage.s3;

import dev.mayfly.storage.http.Endpoint;
import dev.mayfly.storage.http.Reply;
import dev.mayfly.storage.http.Retries;
import java.io.IOException;

/** Judges each try of a request, for a store whose nodes can't all be believed. */
public interface TryCheck {
  TryCheck NONE = new TryCheck() {};

  /** Throws if the endpoint may not have the request, which is then tried elsewhere. */
  default void before(Endpoint endpoint, Retries retries) throws IOException {}

  /** Throws if a success does not stand. */
  default void after(Reply reply, Retries retries) throws IOException {}
}
