package s3api

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"
)

const (
	xmlNamespace  = "http://s3.amazonaws.com/doc/2006-03-01/"
	xmlTimeLayout = "2006-01-02T15:04:05.000Z"
	// ownerID is the owner of every bucket and object. Access keys are credentials of this one account.
	ownerID = "poolstore"
)

type ownerXML struct {
	ID          string
	DisplayName string
}

func newOwnerXML() ownerXML { return ownerXML{ID: ownerID, DisplayName: ownerID} }

// elementXML is an element whose name is known only at run time.
type elementXML struct {
	XMLName xml.Name
	Value   string `xml:",chardata"`
}

// MarshalXML implements xml.Marshaler. The default encoding would add xmlns="", which takes the element out of S3's namespace.
func (e elementXML) MarshalXML(encoder *xml.Encoder, _ xml.StartElement) error {
	return encoder.EncodeElement(e.Value, xml.StartElement{Name: e.XMLName})
}

// keyXML is an object key that a response repeats from its request. Its element is omitted
// if XML 1.0 cannot hold the key, because encoding/xml would change it into another key.
type keyXML string

// MarshalXML implements xml.Marshaler.
func (k keyXML) MarshalXML(encoder *xml.Encoder, start xml.StartElement) error {
	if !isXMLText(string(k)) {
		return nil
	}
	return encoder.EncodeElement(string(k), start)
}

// isXMLText reports whether XML 1.0 allows every character of text.
func isXMLText(text string) bool {
	return utf8.ValidString(text) && !strings.ContainsFunc(text, func(char rune) bool {
		return char < ' ' && char != '\t' && char != '\n' && char != '\r' || char == 0xFFFE || char == 0xFFFF
	})
}

// formatModTime formats Unix nanoseconds in whole seconds, like the Last-Modified header.
func formatModTime(nanoseconds int64) string { return string(appendModTime(nil, nanoseconds)) }

func appendModTime(buffer []byte, nanoseconds int64) []byte {
	buffer = time.Unix(0, nanoseconds).UTC().AppendFormat(buffer, time.RFC3339)
	return append(buffer[:len(buffer)-1], ".000Z"...)
}

// readDocument returns the verified body of a request that is not an upload.
func (h *Handler) readDocument(r *request, maxBytes int64) ([]byte, error) {
	body, err := openBody(r, maxBytes)
	if err != nil {
		return nil, err
	}
	if body.size >= 0 {
		maxBytes = body.size
	}
	if err := h.admission.reserveMemory(r, documentMemoryFactor*maxBytes); err != nil {
		return nil, err
	}
	return io.ReadAll(body)
}

// readXML decodes the request's body, whose root element must be rootName, into document.
func (h *Handler) readXML(r *request, maxBytes int64, rootName string, document any) error {
	content, err := h.readDocument(r, maxBytes)
	if err != nil {
		return err
	}
	return decodeXML(content, rootName, document)
}

// writeXML sends document as the element rootName with status 200.
func (r *request) writeXML(rootName string, document any) error {
	return r.writeXMLWithStatus(http.StatusOK, xml.Name{Space: xmlNamespace, Local: rootName}, document)
}

func (r *request) writeXMLWithStatus(status int, root xml.Name, document any) error {
	buffer := bytes.NewBufferString(xml.Header)
	if err := xml.NewEncoder(buffer).EncodeElement(document, xml.StartElement{Name: root}); err != nil {
		return fmt.Errorf("encode %s: %w", root.Local, err)
	}
	return r.writeDocument(status, buffer.Bytes())
}

// writeDocument sends content, which starts with xml.Header.
func (r *request) writeDocument(status int, content []byte) error {
	if r.awaitsDocument {
		r.awaitsDocument = false
		_, err := r.Write(content[len(xml.Header):])
		return err
	}
	r.setHeader("Content-Type", "application/xml")
	r.setHeader("Content-Length", strconv.Itoa(len(content)))
	r.startResponse(status)
	_, err := r.Write(content)
	return err
}
