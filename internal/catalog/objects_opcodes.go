package catalog

func getObjectsOperation(opcode) operation { return operation{} }
