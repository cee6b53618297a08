package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

const configFlag = "config"

// applyConfigSources fills the flags that the command line left unset from the
// environment, and those still unset from the YAML file named by --config.
func applyConfigSources(flags *pflag.FlagSet) error {
	var err error
	flags.VisitAll(func(flag *pflag.Flag) {
		variable := "POOLSTORE_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		if value := strings.TrimSpace(os.Getenv(variable)); value != "" && !flag.Changed && err == nil {
			if err = flags.Set(flag.Name, value); err != nil {
				err = fmt.Errorf("%s: %w", variable, err)
			}
		}
	})
	path := flags.Lookup(configFlag).Value.String()
	if err != nil || path == "" {
		return err
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("read the configuration file: %w", err)
	}
	if err := applyConfigFile(flags, content); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// applyConfigFile reads all documents of content as one, so a field may appear in only one of them.
func applyConfigFile(flags *pflag.FlagSet, content []byte) error {
	decoder, firstLines := yaml.NewDecoder(bytes.NewReader(content)), map[*pflag.Flag]int{}
	for {
		var document yaml.Node
		if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := applyConfigDocument(flags, document.Content[0], firstLines); err != nil {
			return err
		}
	}
}

func applyConfigDocument(flags *pflag.FlagSet, mapping *yaml.Node, firstLines map[*pflag.Flag]int) error {
	if mapping.Kind == yaml.ScalarNode && mapping.ShortTag() == "!!null" {
		return nil
	}
	if mapping.Kind != yaml.MappingNode {
		return fmt.Errorf("line %d: expected lines of the form `field: value`", mapping.Line)
	}
	for index := 0; index < len(mapping.Content); index += 2 {
		key, value := mapping.Content[index], mapping.Content[index+1]
		flag := flags.Lookup(strings.ToLower(strings.ReplaceAll(key.Value, "_", "-")))
		if flag == nil || flag.Name == configFlag || flag.Name == "help" {
			return fmt.Errorf("line %d: unknown field %q; fields are named like the flags", key.Line, key.Value)
		}
		if firstLine, repeated := firstLines[flag]; repeated {
			return fmt.Errorf("line %d: field %q is already set on line %d", key.Line, key.Value, firstLine)
		}
		firstLines[flag] = key.Line
		if err := applyConfigValue(flag, value); err != nil {
			return fmt.Errorf("line %d: field %q: %w", key.Line, key.Value, err)
		}
	}
	return nil
}

func applyConfigValue(flag *pflag.Flag, value *yaml.Node) error {
	if flag.Changed || value.ShortTag() == "!!null" {
		return nil
	}
	if list, isList := flag.Value.(pflag.SliceValue); isList && value.Kind == yaml.SequenceNode {
		var items []string
		if err := value.Decode(&items); err != nil {
			return err
		}
		return list.Replace(items)
	}
	var text string
	if err := value.Decode(&text); err != nil {
		return err
	}
	return flag.Value.Set(strings.TrimSpace(text))
}

// multilineListFlag is a list whose items are separated by commas or line breaks. pflag alone reads only the first line.
type multilineListFlag struct {
	pflag.Value
	pflag.SliceValue
}

func (f multilineListFlag) Set(text string) error {
	return f.Value.Set(strings.Join(strings.FieldsFunc(text, func(char rune) bool { return char == '\n' || char == '\r' }), ","))
}

// splitListsAtLines makes each comma-separated flag a multilineListFlag.
func splitListsAtLines(flags *pflag.FlagSet) {
	flags.VisitAll(func(flag *pflag.Flag) {
		if list, isList := flag.Value.(pflag.SliceValue); isList && flag.Value.Type() == "stringSlice" {
			flag.Value = multilineListFlag{flag.Value, list}
			if flag.DefValue == "[]" { // the help recognizes an empty default only by the value's type
				flag.DefValue = ""
			}
		}
	})
}

// byteSizeFlag is a pflag.Value such as "512MiB" or "2 gb".
type byteSizeFlag int64

func (b *byteSizeFlag) Type() string   { return "size" }
func (b *byteSizeFlag) String() string { return humanize.IBytes(uint64(*b)) }

func (b *byteSizeFlag) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	// ParseBytes ignores commas, so it would read "1,5GiB" as 15 GiB.
	if err != nil || int64(size) <= 0 || strings.Contains(text, ",") {
		return fmt.Errorf("%q is not a positive size such as 512MiB or 1.5GiB", text)
	}
	*b = byteSizeFlag(size)
	return nil
}
