package io.rejoindb.client;

/** The kinds of calls that have separate backlogs, and under load separate connections. */
enum TrafficClass {
  READ,
  WRITE;

  static TrafficClass selectTrafficClass(Command<?> command) {
    return command.kind == Command.Kind.READ ? READ : WRITE;
  }

  TrafficClass getOther() {
    return this == READ ? WRITE : READ;
  }
}
