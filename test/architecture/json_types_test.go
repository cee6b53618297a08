package architecture

import (
	"bytes"
	"encoding/json"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const internalPackagePrefix = modulePrefix + "internal/"

// typedProgram is the type-checked source of the packages under internal/, without their tests.
type typedProgram struct {
	fileSet  *token.FileSet
	files    []*ast.File
	info     types.Info
	packages map[string]*types.Package
	compiled types.Importer // of all other packages
}

// Import implements types.Importer.
func (p *typedProgram) Import(path string) (*types.Package, error) {
	if checked := p.packages[path]; checked != nil {
		return checked, nil
	}
	return p.compiled.Import(path)
}

func loadTypedProgram(t *testing.T) *typedProgram {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "-export", "-json=ImportPath,Dir,GoFiles,Export",
		"../../cmd/poolstore").Output()
	require.NoError(t, err)
	exportFiles := map[string]string{}
	p := &typedProgram{fileSet: token.NewFileSet(), packages: map[string]*types.Package{}, info: types.Info{
		Types: map[ast.Expr]types.TypeAndValue{}, Uses: map[*ast.Ident]types.Object{}, Instances: map[*ast.Ident]types.Instance{},
	}}
	p.compiled = importer.ForCompiler(p.fileSet, "gc", func(path string) (io.ReadCloser, error) { return os.Open(exportFiles[path]) })
	for decoder := json.NewDecoder(bytes.NewReader(output)); decoder.More(); { // dependencies come first
		var listed struct {
			ImportPath, Dir, Export string
			GoFiles                 []string
		}
		require.NoError(t, decoder.Decode(&listed))
		if exportFiles[listed.ImportPath] = listed.Export; !strings.HasPrefix(listed.ImportPath, internalPackagePrefix) {
			continue
		}
		var files []*ast.File
		for _, name := range listed.GoFiles {
			file, err := parser.ParseFile(p.fileSet, filepath.Join(listed.Dir, name), nil, parser.SkipObjectResolution)
			require.NoError(t, err)
			files = append(files, file)
		}
		p.files = append(p.files, files...)
		p.packages[listed.ImportPath], err = (&types.Config{Importer: p}).Check(listed.ImportPath, p.fileSet, files, &p.info)
		require.NoError(t, err)
	}
	return p
}

// jsonTypeFinder finds the structs that reach encoding/json: directly, as a field, or through
// any chain of functions that pass on a parameter of an interface type or a type parameter.
type jsonTypeFinder struct {
	*typedProgram
	encodedParameters map[types.Object]bool // variables and type parameters
	structNames       map[*types.Struct]string
}

// findJSONStructs returns each such struct of the program with its name. An unnamed struct has that of its field, if any.
func findJSONStructs(p *typedProgram) map[*types.Struct]string {
	f := jsonTypeFinder{p, map[types.Object]bool{}, map[*types.Struct]string{}}
	for previousCount := -1; previousCount < len(f.encodedParameters); {
		previousCount = len(f.encodedParameters)
		for _, file := range p.files {
			ast.Inspect(file, func(node ast.Node) bool {
				switch node := node.(type) {
				case *ast.CallExpr:
					f.visitCall(node)
				case *ast.Ident:
					f.visitInstantiation(node)
				}
				return true
			})
		}
	}
	return f.structNames
}

// findIdentifier returns the name in x, pkg.x, x[T] or x[T, U], or nil.
func findIdentifier(expression ast.Expr) *ast.Ident {
	switch expression := expression.(type) {
	case *ast.Ident:
		return expression
	case *ast.SelectorExpr:
		return expression.Sel
	case *ast.IndexExpr:
		return findIdentifier(expression.X)
	case *ast.IndexListExpr:
		return findIdentifier(expression.X)
	}
	return nil
}

func (f *jsonTypeFinder) visitCall(call *ast.CallExpr) {
	callee, isFunction := f.info.Uses[findIdentifier(call.Fun)].(*types.Func)
	if !isFunction {
		return
	}
	isJSONFunction := callee.Pkg() != nil && callee.Pkg().Path() == "encoding/json"
	parameters := callee.Origin().Signature().Params()
	for index, argument := range call.Args[:min(len(call.Args), parameters.Len())] {
		parameter := parameters.At(index)
		if !f.encodedParameters[parameter] && (!isJSONFunction || !isEmptyInterface(parameter.Type())) {
			continue
		}
		if variable := f.info.Uses[findIdentifier(argument)]; variable != nil && isEmptyInterface(variable.Type()) {
			f.encodedParameters[variable] = true
		}
		f.visitType(f.info.TypeOf(argument), "")
	}
}

func isEmptyInterface(t types.Type) bool {
	declared, isInterface := types.Unalias(t).(*types.Interface)
	return isInterface && declared.Empty()
}

// visitInstantiation follows the type arguments of a generic function, or of the receiver of a method.
func (f *jsonTypeFinder) visitInstantiation(name *ast.Ident) {
	function, isFunction := f.info.Uses[name].(*types.Func)
	if !isFunction {
		return
	}
	parameters, arguments := function.Origin().Signature().TypeParams(), f.info.Instances[name].TypeArgs
	if receiverParameters := function.Origin().Signature().RecvTypeParams(); receiverParameters.Len() > 0 {
		receiver := function.Signature().Recv().Type()
		if pointer, isPointer := receiver.(*types.Pointer); isPointer {
			receiver = pointer.Elem()
		}
		parameters, arguments = receiverParameters, receiver.(*types.Named).TypeArgs()
	}
	for index := range arguments.Len() {
		if f.encodedParameters[parameters.At(index).Obj()] {
			f.visitType(arguments.At(index), "")
		}
	}
}

func (f *jsonTypeFinder) visitType(visited types.Type, name string) {
	switch visited := types.Unalias(visited).(type) {
	case *types.TypeParam:
		f.encodedParameters[visited.Obj()] = true
	case *types.Named:
		declaration := visited.Obj()
		isCustom := func(method *types.Func) bool { return method.Name() == "MarshalJSON" || method.Name() == "MarshalText" }
		if declaration.Pkg() != nil && f.packages[declaration.Pkg().Path()] != nil &&
			!slices.ContainsFunc(slices.Collect(visited.Methods()), isCustom) {
			f.visitType(visited.Underlying(), declaration.Pkg().Name()+"."+declaration.Name())
		}
	case interface{ Elem() types.Type }: // a pointer, slice, array or map
		f.visitType(visited.Elem(), name)
	case *types.Struct:
		if _, isVisited := f.structNames[visited]; isVisited || visited.NumFields() == 0 {
			return
		}
		if name == "" {
			name = visited.Field(0).Pkg().Name() + ".struct"
		}
		f.structNames[visited] = name
		for index := range visited.NumFields() {
			if field := visited.Field(index); (field.Exported() || field.Embedded()) && getJSONName(visited, index) != "-" {
				f.visitType(field.Type(), name+"."+field.Name())
			}
		}
	}
}
