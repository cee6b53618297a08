package settings

import (
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/poolstore/poolstore/internal/codec"
)

// Command is a request to change the settings. The control leader applies it, and logs the resulting entries.
type Command interface {
	// Apply modifies c, or returns the reason to refuse the command.
	Apply(c *Change) error
}

var (
	commandTypes     = map[string]reflect.Type{}
	internalCommands = map[string]bool{}
)

// DefineCommand lets a request carry a T as JSON, under name. It must be called during initialization.
func DefineCommand[T Command](name string) {
	if commandTypes[name] != nil {
		panic(fmt.Sprintf("settings: command %q is already defined", name))
	}
	commandTypes[name] = reflect.TypeFor[T]()
}

// DefineInternalCommand is DefineCommand for one that a node sends only after checks of its own, such as that of the cluster secret.
func DefineInternalCommand[T Command](name string) {
	DefineCommand[T](name)
	internalCommands[name] = true
}

// ListCommands returns the names of DefineCommand in order.
func ListCommands() []string { return slices.Sorted(maps.Keys(commandTypes)) }

// IsInternalCommand reports whether the admin API must not pass the named command on.
func IsInternalCommand(name string) bool { return internalCommands[name] }

// EncodeCommand returns the name and the arguments of a command that DefineCommand has defined.
func EncodeCommand(command Command) (name string, arguments []byte, err error) {
	for name, commandType := range commandTypes {
		if commandType == reflect.TypeOf(command) {
			arguments, err = json.Marshal(command)
			return name, arguments, err
		}
	}
	return "", nil, fmt.Errorf("command of type %T is not defined", command)
}

// DecodeCommand returns the named command with its arguments, and rejects unknown ones.
func DecodeCommand(name string, arguments []byte) (Command, error) {
	if commandTypes[name] == nil {
		return nil, fmt.Errorf("command %q is unknown, or takes no `arguments`", name)
	}
	command := reflect.New(commandTypes[name]).Interface().(Command)
	if err := codec.DecodeJSON(arguments, command); err != nil {
		return nil, fmt.Errorf("arguments of command %q: %w", name, err)
	}
	return command, nil
}
