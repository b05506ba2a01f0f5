package io.rangefeed;

import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** Runs jobs side by side, and gives their results as they come. */
final class AtOnce {
  /** It has no limit, which could starve a part of a commit that the other parts wait for. */
  static final ExecutorService THREADS = Executors.newCachedThreadPool(job -> {
    Thread thread = new Thread(job, "rangefeed");
    thread.setDaemon(true);
    return thread;
  });

  private AtOnce() {}

  /** Returns a source of one result for each job. A lone job runs in the thread that asks for its result. */
  static <R> Supplier<R> run(List<Supplier<R>> jobs) {
    if (jobs.size() == 1) {
      return jobs.get(0);
    }
    CompletionService<R> running = new ExecutorCompletionService<>(THREADS);
    jobs.forEach(job -> running.submit(job::get));
    return () -> {
      try {
        return running.take().get();
      } catch (InterruptedException interrupted) {
        Thread.currentThread().interrupt();
        throw new IllegalStateException(interrupted);
      } catch (ExecutionException failure) {
        throw failure.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(failure);
      }
    };
  }
}
