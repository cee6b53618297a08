package catalog

func getWalkOperation(opcode) operation { return operation{} }
