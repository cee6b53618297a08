package fault

// OverrideNeedsRepetition means that an earlier release's override has lost handoffs, and that repeating them could lose the writes since.
const OverrideNeedsRepetition Kind = "override_needs_repetition"
