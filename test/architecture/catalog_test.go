package architecture

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog/catalogclient"
	"github.com/poolstore/poolstore/internal/objects"
)

// visitSelectors visits each package-qualified name, such as rpc.Transport, in the
// files that match pattern, except tests.
func visitSelectors(t *testing.T, pattern string, visit func(fileName, selector string)) {
	names, err := filepath.Glob(filepath.Join("../../internal", pattern))
	require.NoError(t, err)
	require.NotEmpty(t, names)
	for _, name := range names {
		if strings.HasSuffix(name, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, 0)
		require.NoError(t, err)
		for node := range ast.Preorder(file) {
			if selector, isSelector := node.(*ast.SelectorExpr); isSelector {
				if qualifier, isName := selector.X.(*ast.Ident); isName {
					visit(name, qualifier.Name+"."+selector.Sel.Name)
				}
			}
		}
	}
}

func TestStateMachineAndListingDoNoNetworkIO(t *testing.T) {
	for _, pattern := range []string{"catalog/statemachine/*.go", "catalog/listing/*.go"} {
		visitSelectors(t, pattern, func(fileName, selector string) {
			if selector != "rpc.ReleaseBuffer" {
				assert.NotRegexp(t, `^(net|http|rpc|catalogclient|catalogserver)\.`, selector, fileName)
			}
		})
	}
}

func TestS3CodeHoldsOnlyTheObjectClient(t *testing.T) {
	for _, pattern := range []string{"s3api/*.go", "objects/*.go"} {
		visitSelectors(t, pattern, func(fileName, selector string) {
			if selector != "catalogclient.ObjectClient" {
				assert.NotRegexp(t, `^(catalogclient|catalogserver|statemachine)\.`, selector, fileName)
			}
		})
	}
	service := reflect.TypeFor[*objects.Service]()
	for _, other := range []reflect.Type{
		reflect.TypeFor[*catalogclient.ControlClient](), reflect.TypeFor[*catalogclient.WalkClient](),
		reflect.TypeFor[*catalogclient.ExtentClient](), reflect.TypeFor[*catalogclient.PeerClient](),
	} {
		for method := range other.Methods() {
			_, isReachable := service.MethodByName(method.Name)
			isShared := method.Name == "GetOwner" || method.Name == "GetExtent" || method.Name == "PeekExtent"
			assert.Equal(t, isShared, isReachable, "objects.Service and %s.%s", other, method.Name)
		}
	}
}
