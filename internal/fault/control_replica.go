package fault

// ControlReplicaMisplaced means that the node's replica of the control group is not on the drive that the map
// names. The subject is the path of the drive that holds it.
const ControlReplicaMisplaced Kind = "control_replica_misplaced"
