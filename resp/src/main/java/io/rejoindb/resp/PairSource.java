package io.rejoindb.resp;

import java.util.Iterator;

/**
 * Makes an array of every two elements: first those of {@code firstElements}, then the streamed
 * ones.
 */
record PairSource(Iterator<Reply> firstElements, Reply.ElementSource source)
    implements Reply.ElementSource {
  @Override
  public Reply readElement(int roomBytes) {
    return Reply.array(readHalf(roomBytes), readHalf(roomBytes));
  }

  @Override
  public void suspend() {
    source.suspend();
  }

  private Reply readHalf(int roomBytes) {
    return firstElements.hasNext() ? firstElements.next() : source.readElement(roomBytes / 2);
  }
}
