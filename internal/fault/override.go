package fault

// OverrideNeedsUpgrade means that an overridden set has slots that have moved away, and cannot discard them before format version 4.
const OverrideNeedsUpgrade Kind = "override_needs_upgrade"
