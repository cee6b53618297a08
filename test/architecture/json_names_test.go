package architecture

import (
	"go/types"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// releasedNamesPath has a line for each struct that a release has stored or sent as JSON: its Go name, and its JSON names.
const releasedNamesPath = "testdata/released_json_names.txt"

// getJSONName returns the name in the json tag of a field, which may be empty.
func getJSONName(structType *types.Struct, fieldIndex int) string {
	name, _, _ := strings.Cut(reflect.StructTag(structType.Tag(fieldIndex)).Get("json"), ",")
	return name
}

// isFlattened reports whether encoding/json puts the fields of field in its place, unless a tag names it.
func isFlattened(field *types.Var) bool {
	fieldType := field.Type()
	if pointer, isPointer := fieldType.(*types.Pointer); isPointer {
		fieldType = pointer.Elem()
	}
	_, isStruct := fieldType.Underlying().(*types.Struct)
	return field.Embedded() && isStruct
}

// Stored JSON is decoded strictly, so a changed name makes the drives of earlier releases unreadable.
func TestJSONNamesArePinned(t *testing.T) {
	t.Parallel()
	program, currentNames := loadTypedProgram(t), map[string][]string{}
	for structType, structName := range findJSONStructs(program) {
		for index := range structType.NumFields() {
			switch field, name := structType.Field(index), getJSONName(structType, index); {
			case name != "":
				currentNames[structName] = append(currentNames[structName], name)
			case isFlattened(field):
				currentNames[structName] = append(currentNames[structName], "...")
			case field.Exported():
				t.Errorf("%s: %s.%s is encoded as JSON, so it needs a json tag with an explicit name",
					program.fileSet.Position(field.Pos()), structName, field.Name())
			}
		}
	}
	released, err := os.ReadFile(releasedNamesPath)
	require.NoError(t, err)
	require.NotEmpty(t, released)
	for line := range strings.Lines(string(released)) {
		structName, names, _ := strings.Cut(line, " ")
		missingNames := slices.DeleteFunc(strings.Fields(names), func(name string) bool { return slices.Contains(currentNames[structName], name) })
		assert.Empty(t, missingNames, "%s lacks JSON names that a release has used. Edit test/architecture/%s only if the Go type "+
			"has a new name, or if no stored data and no supported release holds them", structName, releasedNamesPath)
	}
}
