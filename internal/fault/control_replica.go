package fault

// ControlReplicaMisplaced means that the node's replica of the control group is not on the drive that the map
// names. The subject is the path of the drive that holds it.
const ControlReplicaMisplaced Kind = "control_replica_misplaced"

// ControlRolledBack means that a set has applied settings or a map which the control group's log lacks.
const ControlRolledBack Kind = "control_rolled_back"
