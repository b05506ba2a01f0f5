package io.rangefeed;

/** A call was refused before it was sent, so nothing was written. It is better dropped or put off than made again at once. */
public final class Overloaded extends IllegalStateException {
  private static final long serialVersionUID = 1;

  Overloaded() {
    super("the cluster or this writer is overloaded, so the call was not sent and nothing was written");
  }

  /** A refusal must cost next to nothing. */
  @Override
  public synchronized Throwable fillInStackTrace() {
    return this;
  }
}
