package s3api

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf16"
)

// decodeXML decodes content, whose root element must be rootName, into the struct that document points to.
//
// encoding/xml skips an unknown element, keeps the last of repeated ones, and reads an empty number as 0.
// Each of those can widen a rule or a delete, or drop a protection. So the struct also serves as a schema:
//   - an element needs a field, unless the struct has one tagged `xml:",any"`;
//   - only a slice's element may repeat;
//   - the element of a field tagged `s3:"required"` must occur;
//   - a struct's element has no text, and any other has no children;
//   - a number or a Boolean is not empty.
func decodeXML(content []byte, rootName string, document any) error {
	root := &elementSchema{children: map[string]*elementSchema{rootName: buildSchema(reflect.TypeOf(document))}}
	root.children[rootName].isRequired = true
	content = bytes.TrimPrefix(content, byteOrderMark)
	checker := schemaChecker{content: content, decoder: xml.NewDecoder(bytes.NewReader(content))}
	err := checker.checkContent("document", root, 0)
	if err == nil {
		err = xml.Unmarshal(content, document)
	}
	if err != nil {
		return errMalformedXML.withMessage("The body is not a valid %s document: %v.", rootName, err)
	}
	return nil
}

var byteOrderMark = []byte("\ufeff")

// elementSchema describes the content of an element.
type elementSchema struct {
	children map[string]*elementSchema // nil for an element with text
	other    *elementSchema            // of each child that is not in children; nil refuses those

	needsText                bool
	isRepeatable, isRequired bool
}

// ignoredXML is an element with any content, which is discarded.
type ignoredXML struct{}

func buildSchema(goType reflect.Type) *elementSchema {
	switch kind := goType.Kind(); {
	case kind == reflect.Pointer, kind == reflect.Slice:
		schema := buildSchema(goType.Elem())
		schema.isRepeatable = kind == reflect.Slice
		return schema
	case goType == reflect.TypeFor[ignoredXML]():
		schema := &elementSchema{isRepeatable: true}
		schema.other = schema
		return schema
	case kind != reflect.Struct, goType == reflect.TypeFor[elementXML]():
		return &elementSchema{needsText: kind != reflect.String && kind != reflect.Struct}
	}
	schema := &elementSchema{children: map[string]*elementSchema{}}
	for _, field := range reflect.VisibleFields(goType) {
		name, options, _ := strings.Cut(field.Tag.Get("xml"), ",")
		if field.Anonymous || options == "attr" {
			continue
		}
		child := buildSchema(field.Type)
		child.isRequired = field.Tag.Get("s3") == "required"
		if options == "any" {
			schema.other = child
		} else {
			schema.children[cmp.Or(name, field.Name)] = child
		}
	}
	return schema
}

// schemaChecker also limits the nesting and the element count, so that the decoded form of a document stays small.
type schemaChecker struct {
	content      []byte
	decoder      *xml.Decoder
	elementCount int
}

// checkContent reads up to the end of the current element, or of the document at depth 0.
func (c *schemaChecker) checkContent(name string, schema *elementSchema, depth int) error {
	seen, hasText := map[string]bool{}, false
	for {
		tokenOffset := c.decoder.InputOffset()
		if isOverlongStartTag(c.content[tokenOffset:]) {
			return fmt.Errorf("a start tag exceeds %d bytes", maxStartTagBytes)
		}
		token, err := c.decoder.Token()
		if errors.Is(err, io.EOF) { // the decoder reports an end inside an element as a syntax error
			return schema.checkEnd(name, seen, hasText)
		} else if err != nil {
			return err
		}
		switch token := token.(type) {
		case xml.CharData:
			if reference := findSurrogateReference(c.content[tokenOffset:c.decoder.InputOffset()]); reference != nil {
				return fmt.Errorf("<%.64s> contains %.32s, which is half of a UTF-16 pair and no character", name, reference)
			}
			hasText = hasText || len(bytes.TrimSpace(token)) > 0
		case xml.EndElement:
			return schema.checkEnd(name, seen, hasText)
		case xml.StartElement:
			childName := token.Name.Local
			child := cmp.Or(schema.children[childName], schema.other)
			c.elementCount++
			switch {
			case child == nil:
				return fmt.Errorf("<%.64s> is not an element of <%.64s>", childName, name)
			case seen[childName] && !child.isRepeatable:
				return fmt.Errorf("<%s> occurs twice in <%s>", childName, name)
			case depth == maxDocumentDepth || c.elementCount > maxDocumentElements:
				return fmt.Errorf("it exceeds %d levels or %d elements", maxDocumentDepth, maxDocumentElements)
			}
			seen[childName] = true
			if err := c.checkContent(childName, child, depth+1); err != nil {
				return err
			}
		}
	}
}

// maxStartTagBytes leaves room for many namespace declarations, which are the only attributes that S3 defines.
const maxStartTagBytes = 4 << 10

// isOverlongStartTag inspects the next token before the decoder does, which would build all of its attributes.
func isOverlongStartTag(rest []byte) bool {
	if len(rest) <= maxStartTagBytes || rest[0] != '<' || strings.IndexByte("!?/", rest[1]) >= 0 {
		return false
	}
	var quote byte
	for _, character := range rest[:maxStartTagBytes] {
		switch {
		case quote != 0 && character == quote:
			quote = 0
		case quote != 0:
		case character == '"' || character == '\'':
			quote = character
		case character == '>':
			return false
		}
	}
	return true
}

var characterReference = regexp.MustCompile(`&#(x?)([0-9a-fA-F]+);`)

// findSurrogateReference searches undecoded text. encoding/xml reads such a reference as U+FFFD, which names another key.
func findSurrogateReference(text []byte) []byte {
	if bytes.HasPrefix(text, []byte("<![CDATA[")) {
		return nil
	}
	for {
		match := characterReference.FindSubmatchIndex(text)
		if match == nil {
			return nil
		}
		base := 10
		if match[3] > match[2] {
			base = 16
		}
		if code, err := strconv.ParseInt(string(text[match[4]:match[5]]), base, 32); err == nil && utf16.IsSurrogate(rune(code)) {
			return text[match[0]:match[1]]
		}
		text = text[match[1]:]
	}
}

func (s *elementSchema) checkEnd(name string, seen map[string]bool, hasText bool) error {
	switch {
	case hasText && s.children != nil:
		return fmt.Errorf("<%s> contains text outside its elements", name)
	case !hasText && s.needsText:
		return fmt.Errorf("<%s> is empty", name)
	}
	for childName, child := range s.children {
		if child.isRequired && !seen[childName] {
			return fmt.Errorf("<%s> lacks <%s>", name, childName)
		}
	}
	return nil
}
