/** What an engine declares about itself. Plans and oracles stay within the contract. */

import {
  type AcknowledgementLevel,
  ALL_FAULTS,
  type CheckName,
  type FaultKind,
} from "./generated.js";

export type * from "./generated-contract.js";
export { type AcknowledgementLevel, ALL_FAULTS, type CheckName, type FaultKind };

/** Returns every fault kind except `excludedFaults`, for `Contract.survivedFaults`. */
export function excludeFaults(...excludedFaults: FaultKind[]): FaultKind[] {
  const unknownFault = excludedFaults.find((fault) => !ALL_FAULTS.some((known) => known === fault));
  if (unknownFault !== undefined) {
    throw new RangeError(
      `unknown fault "${unknownFault}", expected one of ${ALL_FAULTS.join(", ")}`,
    );
  }
  return ALL_FAULTS.filter((fault) => !excludedFaults.includes(fault));
}

/** Like `excludeFaults`, for an engine option with a comma-separated list, which may be empty. */
export function excludeListedFaults(list: string): FaultKind[] {
  return excludeFaults(...(list.split(",").filter(Boolean) as FaultKind[]));
}
