package io.rejoindb.simulation.host;

import io.rejoindb.simulation.disk.Device;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.storage.StorageOptions;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A device with its lock, and with what the simulator knows of its past. */
public final class SimulatedVolume {
  /**
   * The contents of a volume as only its own processes change them. Corruption, and setting the
   * data aside, end a lineage.
   */
  public record Lineage(SimulatedVolume volume, int revision) {}

  private final int number;
  private final Device device;

  private @Nullable Member owner;
  private @Nullable ReplicaProcess lockHolder;
  private int revision;

  SimulatedVolume(int number, Device device, @Nullable Member owner) {
    this.number = number;
    this.device = device;
    this.owner = owner;
  }

  public Device getDevice() {
    return device;
  }

  /** Returns the member whose identity the volume is known to hold. */
  public @Nullable Member getOwner() {
    return owner;
  }

  public @Nullable ReplicaProcess getLockHolder() {
    return lockHolder;
  }

  public Lineage getLineage() {
    return new Lineage(this, revision);
  }

  /** Flips one bit, and returns the path of the affected file. */
  public Optional<String> corrupt(SeededRandom random) {
    endLineage();
    return device.flipBit(random);
  }

  /** Leaves room for {@code storeCount} stores of the present size, beyond an import's reserve. */
  public void limitCapacity(double storeCount, StorageOptions options) {
    long storeBytes = device.sumStoreBytes();
    device.setStoreCapacity(
        (long) (storeCount * storeBytes) + options.computeReserveBytes(storeBytes));
  }

  void endLineage() {
    revision++;
  }

  void setOwner(Member owner) {
    this.owner = owner;
  }

  void setLockHolder(@Nullable ReplicaProcess lockHolder) {
    this.lockHolder = lockHolder;
  }

  @Override
  public String toString() {
    return "volume " + number;
  }
}
