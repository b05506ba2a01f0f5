package io.rangefeed;

import com.google.gson.JsonObject;

/** Why a feed or an acknowledgement has failed for good. Whatever another node or a later try may cure is tried again instead. */
public final class FeedException extends Exception {
  /** History below the horizon is gone. Read a snapshot. */
  public static final String RESUME_TOO_OLD = "resume_too_old";
  /** This is another cluster, or it was restored to an earlier state. Build afresh from a snapshot. */
  public static final String HISTORY_DIVERGED = "history_diverged";
  /** The feed overlaps a declared loss. See {@link Feed.Builder#acceptLoss}. */
  public static final String DATA_LOST = "data_lost";
  /** What arrived breaks a promise. Nothing since the last checkpoint can be trusted. */
  public static final String BROKEN_FEED = "broken_feed";
  /** No node has served for the time given to {@link Feed.Builder#giveUpAfter}. */
  public static final String UNAVAILABLE = "unavailable";

  private static final long serialVersionUID = 1;

  private final String code;

  FeedException(String code, String message) {
    super(code + ": " + message);
    this.code = code;
  }

  /** Takes the API's error object. */
  FeedException(JsonObject error) {
    this(error.get("code").getAsString(), error.get("message").getAsString());
  }

  /** Returns one of this class's constants, or another error code of the API. */
  public String code() {
    return code;
  }
}
