// Values that the views derive from a group's status.

/** Worst first. A group is in the first state that matches. */
export const GROUP_STATES = [
  { name: "unavailable", matches: (group) => !group.available && !group.unknown },
  { name: "unknown", matches: (group) => group.unknown },
  { name: "no spare voter", matches: (group) => !group.healthy && group.spare_voter_count === 0 },
  { name: "failing requests", matches: (group) => group.traffic?.errors_per_second > 0 },
  { name: "slow member", matches: (group) => group.members.some((member) => member.speed?.slow_reason) },
  { name: "degraded", matches: (group) => !group.healthy },
  { name: "healthy", matches: () => true },
];

export const getStateIndex = (group) => GROUP_STATES.findIndex((state) => state.matches(group));
export const getStateName = (group) => GROUP_STATES[getStateIndex(group)].name;
export const findLeader = (group) => group.members.find((member) => member.name === group.leader);
export const findHost = (member) => member?.address?.replace(/:\d+$/, "").replace(/^\[|\]$/g, "");
