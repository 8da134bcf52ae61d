package io.rejoindb.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AddressBookTest {
  private static final MemberName FIRST = new MemberName("orders-0-0");
  private static final MemberName SECOND = new MemberName("orders-0-1");

  @TempDir Path directory;

  @Test
  void readsAFileAsPeopleSaveIt() throws IOException {
    Path file =
        writeAddresses(
            "\uFEFF  Orders-0-0 \t DB1.Example.COM:7000  \r\n\r\n# moved\r\norders-0-1\u00A0[::1]:7003 # new");

    assertThat(AddressFile.readAddresses(file))
        .isEqualTo(
            Map.of(FIRST, new Address("db1.example.com", 7000), SECOND, new Address("::1", 7003)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          orders-0-1             | expected NAME HOST:PORT
          orders-0-1 db1 7000    | expected NAME HOST:PORT
          orders-0-1 db1         | expected HOST:PORT
          orders-0-1 ::1:7000    | expected HOST:PORT or [IPV6]:PORT
          orders-0-1 [1:2]:7000  | expected HOST:PORT or [IPV6]:PORT
          orders-0-1 db1:65534   | expected a port from 1 to 65533
          orders-0-0 db2:7000    | orders-0-0 already has the address db1:7000
          """)
  void namesTheLineAndTheCauseOfAnError(String line, String expectedCause) throws IOException {
    Path file = writeAddresses("orders-0-0 db1:7000\n" + line);

    assertThatThrownBy(() -> AddressFile.readAddresses(file))
        .hasMessageContaining(":2: " + expectedCause);
  }

  @Test
  void readsOverlappingPortsOfOneHostAndFindsThem() throws IOException {
    for (int port : new int[] {6998, 6999, 7001, 7002}) {
      Path file = writeAddresses("orders-0-0 db1:7000\norders-0-1 DB1:" + port);
      assertThat(AddressFile.findPortOverlap(AddressFile.readAddresses(file)).orElseThrow())
          .startsWith("orders-0-1 at port " + port + " overlaps orders-0-0");
    }
    Path file = writeAddresses("a db1:7000\nb db1:7000\nc db1:7003\nd db1:6997\ne db2:7001");
    assertThat(AddressFile.findPortOverlap(AddressFile.readAddresses(file))).isEmpty();
  }

  @Test
  void listsOnlyTheGroupsDataMembersOfTheFile() throws IOException {
    Path file =
        writeAddresses(
            "orders-0-0 db1:7000\norders-0-3 db2:7000\norders-1-3 db3:7000\norders-witness-0 db4:7000");

    assertThat(AddressBook.open(createConfig(""), file).listAddedMembers(new GroupId(0)))
        .containsExactly(FIRST, new MemberName("orders-0-3"));
  }

  @Test
  void followsAChangedFileAndKeepsTheLastValidAddresses() throws IOException {
    AddressBook book = AddressBook.open(createConfig(""), writeAddresses("orders-0-0 db1:7000"));
    assertThat(book.reload()).isFalse();

    AddressFile.writeAddresses(
        directory.resolve("override"), Map.of(FIRST, new Address("db2", 7000)));
    assertThat(book.reload()).isTrue();
    writeAddresses("orders-0-0");

    assertThatThrownBy(book::reload).isInstanceOf(ConfigException.class);
    assertThat(book.findAddress(FIRST)).contains(new Address("db2", 7000));
    assertThat(book.findAddress(SECOND)).isEmpty();
  }

  @Test
  void keepsTheAddressesThatATruncatedFileLacks() throws IOException {
    AddressBook book =
        AddressBook.open(
            createConfig(""), writeAddresses("orders-0-0 db1:7000\norders-0-1 db2:7000\n"));

    writeAddresses("");
    book.reload();
    assertThat(book.findAddress(FIRST)).contains(new Address("db1", 7000));
    writeAddresses("orders-0-0 db3:7000\n");
    book.reload();

    assertThat(book.findAddress(FIRST)).contains(new Address("db3", 7000));
    assertThat(book.findAddress(SECOND)).contains(new Address("db2", 7000));
  }

  @Test
  void usesTheTemplateForUnlistedNames() throws IOException {
    AddressBook book =
        AddressBook.open(createConfig("{name}.db:7000"), writeAddresses("orders-0-0 db1:7100"));

    assertThat(book.getAddresses())
        .hasSize(3)
        .containsEntry(FIRST, new Address("db1", 7100))
        .containsEntry(SECOND, new Address("orders-0-1.db", 7000));
  }

  @Test
  void listsTheReplacementNamesOfTheFileAndTheAddedOnes() throws IOException {
    AddressBook book =
        AddressBook.open(
            createConfig(""), writeAddresses("orders-0-0 db1:7000\norders-0-4 db2:7000\n"));
    book.addReplacementNames(
        List.of(SECOND, new MemberName("orders-0-3"), new MemberName("orders-1-3")));

    assertThat(book.listReplacementNames(new GroupId(0)))
        .extracting(MemberName::value)
        .containsExactly("orders-0-3", "orders-0-4");
  }

  private ClusterConfig createConfig(String template) throws IOException {
    return ConfigCreator.createCluster(
        directory,
        new ClusterLayout("orders", 1, 3, 0),
        Map.of(),
        Map.of("addresses.template", template));
  }

  private Path writeAddresses(String text) throws IOException {
    return Files.writeString(directory.resolve("override"), text);
  }
}
