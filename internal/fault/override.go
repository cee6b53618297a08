package fault

// OverrideNeedsUpgrade means that an overridden set has slots that have moved away, and cannot discard them before format version 4.
const OverrideNeedsUpgrade Kind = "override_needs_upgrade"

// OverrideNeedsRepetition means that an earlier release's override has lost handoffs, and that repeating them could lose the writes since.
const OverrideNeedsRepetition Kind = "override_needs_repetition"
