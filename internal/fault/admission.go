package fault

// BackgroundAtFloor means that a resource of the node admits its minimum of background work despite a long queue.
const BackgroundAtFloor Kind = "background_at_floor"
