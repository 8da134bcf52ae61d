package io.rejoindb.testbed.load;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Independent clients in one generator. Each command goes through a random one. */
public final class SenderPool implements CommandSender, AutoCloseable {
  private final List<CommandSender> senders = new ArrayList<>();
  private final List<Runnable> closeActions = new ArrayList<>();

  /** Adds a client, before the first command. {@link #close} runs {@code closeAction}. */
  public void addSender(CommandSender sender, Runnable closeAction) {
    senders.add(sender);
    closeActions.add(closeAction);
  }

  @Override
  public void sendCommand(byte[][] command, boolean isWrite, Callback callback) {
    senders
        .get(ThreadLocalRandom.current().nextInt(senders.size()))
        .sendCommand(command, isWrite, callback);
  }

  @Override
  public void close() {
    closeActions.forEach(Runnable::run);
  }
}
