package io.rejoindb.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.resp.feed.Change;
import io.rejoindb.resp.feed.HashField;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CustomerIndexTest {
  private static final byte[] ORDER = "{order:1}".getBytes(UTF_8);
  private static final byte[] DRAFT = "{order:1}:draft".getBytes(UTF_8);
  private static final byte[] CUSTOMER = "customer".getBytes(UTF_8);

  private final CustomerIndex.Entries entries = new CustomerIndex.Entries();

  static List<Change> listRemovals() {
    return List.of(
        new Change.Deletion(ORDER, 1, false),
        Change.StringWrite.ofValue(ORDER, 2, 0, new byte[0]),
        new Change.HashWrite(ORDER, 2, 0, null, List.of(), List.of()),
        new Change.HashWrite(ORDER, 2, 0, ORDER, List.of(), List.of(CUSTOMER)),
        new Change.HashWrite(ORDER, 2, 0, DRAFT, List.of(), List.of()));
  }

  @ParameterizedTest
  @MethodSource("listRemovals")
  void orderWithoutACustomerIsNotListed(Change removal) {
    createHash(ORDER);
    assertThat(entries.listOrders("ada")).containsExactly("{order:1}");

    entries.applyTransaction(List.of(removal));

    assertThat(entries.listOrders("ada")).isEmpty();
  }

  @Test
  void renamedLargeHashKeepsItsCustomer() {
    createHash(DRAFT);
    assertThat(entries.listOrders("ada")).isEmpty();

    entries.applyTransaction(
        List.of(
            new Change.Deletion(DRAFT, 1, false),
            new Change.HashWrite(ORDER, 2, 0, DRAFT, List.of(), List.of())));

    assertThat(entries.listOrders("ada")).containsExactly("{order:1}");
  }

  private void createHash(byte[] key) {
    HashField field = new HashField(CUSTOMER, "ada".getBytes(UTF_8));
    entries.applyTransaction(
        List.of(new Change.HashWrite(key, 1, 0, null, List.of(field), List.of())));
  }
}
