package s3api

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"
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

// unknownElement refuses the elements that no field matches. It is used where
// ignoring a misspelled element would widen a rule or drop a protection.
type unknownElement struct{}

// UnmarshalXML implements xml.Unmarshaler.
func (*unknownElement) UnmarshalXML(_ *xml.Decoder, start xml.StartElement) error {
	return fmt.Errorf("unknown element <%s>", start.Name.Local)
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
	// The factor covers the text, its decoded form and the response.
	if err := h.admission.reserveMemory(r, 4*maxBytes); err != nil {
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

func decodeXML(content []byte, rootName string, document any) error {
	decoder := xml.NewTokenDecoder(&boundedTokenReader{decoder: xml.NewDecoder(bytes.NewReader(content)), rootName: rootName})
	if err := decoder.Decode(document); err != nil {
		return errMalformedXML.withMessage("The body is not a valid %s document: %v.", rootName, err)
	}
	return nil
}

// boundedTokenReader checks the root element, and limits the nesting and the
// element count so that the decoded form of a document stays small.
type boundedTokenReader struct {
	decoder      *xml.Decoder
	rootName     string
	depth        int
	elementCount int
}

// Token implements xml.TokenReader.
func (b *boundedTokenReader) Token() (xml.Token, error) {
	token, err := b.decoder.RawToken()
	switch element := token.(type) {
	case xml.StartElement:
		b.depth++
		b.elementCount++
		if b.depth == 1 && element.Name.Local != b.rootName {
			return nil, fmt.Errorf("the root element is <%s>", element.Name.Local)
		}
		if b.depth > maxDocumentDepth || b.elementCount > maxDocumentElements {
			return nil, fmt.Errorf("it exceeds %d levels or %d elements", maxDocumentDepth, maxDocumentElements)
		}
	case xml.EndElement:
		b.depth--
	}
	return token, err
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
	r.setHeader("Content-Type", "application/xml")
	r.setHeader("Content-Length", strconv.Itoa(len(content)))
	r.startResponse(status)
	_, err := r.Write(content)
	return err
}

// runWithKeepAlive runs an operation whose duration grows with the object's size. If it is slow,
// interim responses keep the client from timing out. AWS starts the final response instead, which
// would lose x-amz-version-id here, because the commit assigns that ID.
func runWithKeepAlive[T any](r *request, operation func() (T, error)) (T, error) {
	finished, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for {
			select {
			case <-finished:
				return
			case <-time.After(keepAliveInterval):
				r.sendKeepAlive()
			}
		}
	}()
	defer func() {
		close(finished)
		<-stopped
	}()
	return operation()
}

// sendKeepAlive uses status 100 because Python's http.client skips no other interim status.
// HTTP/1.0 has none. A lost connection cancels the operation through the request's context.
func (r *request) sendKeepAlive() {
	if r.ProtoAtLeast(1, 1) {
		r.extendWriteDeadline()
		r.writer.WriteHeader(http.StatusContinue)
	}
}
