package io.rejoindb.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.port.OutsideWatermarks.Answers;
import io.rejoindb.topology.GossipMessage.Seats;
import io.rejoindb.topology.GossipMessage.VolumeState;
import io.rejoindb.topology.ManualNetwork.Replica;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Group 0 asks group 1, whose members are retired, have moved, or are slow. */
class ObserverRoundTest {
  private static final ClusterLayout LAYOUT = new ClusterLayout("orders", 2, 5, 0);
  private static final Duration TIMEOUT = Duration.ofMillis(1500);
  private static final Seats OLD_SEATS = createSeats(10, "01234");
  private static final Seats NEW_SEATS = createSeats(20, "56234");

  private final ManualNetwork network = new ManualNetwork(LAYOUT);
  private final Replica coordinator = startReplica(new MemberName("orders-0-0"));

  @ParameterizedTest
  @CsvSource({
    // observers with the old membership, with the new one, without a log, whether that is a quorum
    "01, 5, '', false",
    "0, 1, 2, false",
    "01, 52, '', false",
    "01, 562, '', true",
    "23, 5, '', true",
    "'', 5, 62, true",
    "'', '', 234, true"
  })
  void countsOnlyNamesInTheLatestMembership(
      String outdated, String current, String empty, boolean expected) {
    startObservers(outdated).forEach(observer -> observer.seats = OLD_SEATS);
    startObservers(current).forEach(observer -> observer.seats = NEW_SEATS);
    startObservers(empty);

    assertThat(fetchWatermarks().hasQuorum()).isEqualTo(expected);
  }

  @Test
  void doesNotCountARetiredNameBesideObserversOnRefusedVolumes() {
    startObservers("0").getFirst().seats = OLD_SEATS;
    startObservers("23")
        .forEach(observer ->
            observer.seats = Seats.createWithoutLog(VolumeState.UNAVAILABLE, List.of()));

    assertThat(fetchWatermarks().hasQuorum()).isFalse();
  }

  @Test
  void doesNotCountAnObserverThatIsOpeningItsVolume() {
    List<Replica> observers = startObservers("012");
    observers.getFirst().seats = Seats.createWithoutLog(VolumeState.OPENING, List.of());
    assertThat(fetchWatermarks().hasQuorum()).isFalse();

    observers.getFirst().seats = OLD_SEATS;
    assertThat(fetchWatermarks().hasQuorum()).isTrue();
  }

  @Test
  void dialsTheAddressesThatAnObserverReports() {
    List<MemberAddress> movedPeers =
        listNames("12").stream()
            .map(name -> new MemberAddress(name, new Address("moved", 7000)))
            .toList();
    movedPeers.forEach(peer -> network.startReplica(peer, _ -> Optional.empty()));
    startObservers("0").getFirst().seats = Seats.createWithoutLog(VolumeState.OPEN, movedPeers);

    assertThat(fetchWatermarks().hasQuorum()).isTrue();
  }

  @Test
  void extendsTheTimeoutUntilSlowObserversAnswer() {
    startObservers("01234").forEach(observer -> observer.connectDelay = Duration.ofSeconds(10));

    assertThat(Stream.generate(this::fetchWatermarks).limit(4).map(Answers::hasQuorum))
        .containsExactly(false, false, false, true);
  }

  private Answers fetchWatermarks() {
    CompletableFuture<Answers> result = new CompletableFuture<>();
    coordinator.agent.fetchWatermarks(TIMEOUT, result::complete);
    network.advanceTime(Duration.ofSeconds(30));
    assertThat(result).isDone();
    return result.join();
  }

  private List<Replica> startObservers(String numbers) {
    List<Replica> observers = listNames(numbers).stream().map(this::startReplica).toList();
    observers.forEach(
        observer -> coordinator.topology.recordInboundPeer(observer.topology.getSelf()));
    return observers;
  }

  private Replica startReplica(MemberName name) {
    return network.startReplica(
        new MemberAddress(name, GossipCluster.getAddress(name)),
        other -> Optional.of(GossipCluster.getAddress(other)));
  }

  private static Seats createSeats(long lastIndex, String numbers) {
    return new Seats(
        VolumeState.OPEN,
        0,
        new LogPosition(new Term(1), new LogIndex(lastIndex)),
        listNames(numbers),
        List.of());
  }

  private static List<MemberName> listNames(String numbers) {
    return numbers.chars().mapToObj(number -> new MemberName("orders-1-" + (char) number)).toList();
  }
}
