package s3api

import (
	"cmp"
	"encoding/xml"
	"errors"
	"io"
	"math"
	"mime/multipart"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/auth"
)

// postObject serves an upload from an HTML form, whose fields carry a signed policy and replace the headers.
func (h *Handler) postObject(r *request) error {
	if err := checkFormRequest(r); err != nil {
		return err
	}
	body := &requestBody{connection: newConnectionReader(r), size: -1, httpTrailers: &r.original.Trailer}
	r.Request = new(*r.Request) // the server and the audit log use the original's body and header
	r.Body = &body.connection
	fields, file, err := h.readUnauthenticatedForm(r, &body.connection)
	if err != nil {
		return err
	}
	r.notes.formKeyID = auth.ParseFormKeyID(fields)
	r.key = strings.ReplaceAll(fields.Get("Key"), "${filename}", file.part.FileName())
	if r.key == "" {
		return errInvalidArgument.withMessage("The form needs the field key before the field file.")
	}
	fields.Set("Key", r.key)
	if name := fields.Get("Bucket"); name != "" && name != r.bucketName {
		return errAccessDenied.withMessage("The form's field bucket is %.64q, but its URL names %q.", name, r.bucketName)
	}
	fields.Set("Bucket", r.bucketName)
	if err := h.retryUnknownKey(r, func() (err error) {
		r.identity, body.allowedSizes, err = h.verifier.AuthenticateForm(fields)
		return err
	}); errors.Is(err, auth.ErrMissingCredentials) && r.notes.formKeyID == "" {
		r.identity, body.allowedSizes.Max = auth.NewAnonymousIdentity(), maxPutBytes
	} else if err != nil {
		return err
	}
	body.source, body.allowedSizes.Max = file, min(body.allowedSizes.Max, maxPutBytes)
	r.Header = fields
	r.describeWrite()
	if err := cmp.Or(validateKey(r.key), convertFormFields(fields), checkFileEncoding(fields, file.part),
		body.parseContentMD5(fields), body.parseChecksumHeaders(fields)); err != nil {
		return err
	}
	if err := h.admitAndAuthorize(r); err != nil {
		return err
	}
	put, err := h.authorizePutRequest(r)
	if err != nil {
		return err
	}
	result, err := h.storeBody(r, put, body)
	if err != nil {
		return err
	}
	r.setNewVersionHeaders(&result, h.getCurrentLifecycle(r), put.Mutable.Tags)
	return r.writePostResponse(quoteETag(result.ETag))
}

// readUnauthenticatedForm limits the number and duration of the calls of readFormFields.
func (h *Handler) readUnauthenticatedForm(r *request, connection *connectionReader) (http.Header, *formFile, error) {
	if err := h.admission.admitForm(); err != nil {
		return nil, nil, err
	}
	defer h.admission.releaseForm()
	_ = http.NewResponseController(r.writer).SetReadDeadline(time.Now().Add(formFieldsTimeout)) // as in extendReadDeadline
	connection.isDeadlineFixed = true
	defer func() { connection.isDeadlineFixed = false }()
	return readFormFields(r)
}

// readFormFields reads the fields that precede the file, which it returns unread.
func readFormFields(r *request) (http.Header, *formFile, error) {
	limited := &io.LimitedReader{R: r.Body, N: maxFormFieldBytes}
	// Package multipart takes an end of input after any boundary for the end of the form, unless it is an error.
	r.Body = io.NopCloser(io.MultiReader(limited, strings.NewReader("\r\n"), truncatedReader{}))
	form, err := r.MultipartReader()
	fields := make(http.Header)
	for err == nil {
		var part *multipart.Part
		if part, err = form.NextRawPart(); err != nil {
			break
		}
		if strings.EqualFold(part.FormName(), "file") {
			limited.N = math.MaxInt64
			return fields, &formFile{r, form, part, limited}, nil
		}
		var value []byte
		if value, err = io.ReadAll(part); err != nil {
			break
		}
		if err := addFormField(fields, part.FormName(), string(value)); err != nil {
			return nil, nil, err
		}
	}
	if errors.Is(err, errRequestTimeout) {
		return nil, nil, errRequestTimeout.withMessage("The fields of the form did not arrive within %s.", formFieldsTimeout)
	}
	return nil, nil, errMalformedPOST.withMessage("The body must be multipart/form-data with the field file in its first %d bytes: %v.", maxFormFieldBytes, err)
}

type truncatedReader struct{}

func (truncatedReader) Read([]byte) (int, error) { return 0, io.ErrUnexpectedEOF }

// formFile reads a form's file. It returns io.EOF only after the form's closing boundary.
type formFile struct {
	request *request
	form    *multipart.Reader
	part    *multipart.Part
	body    *io.LimitedReader
}

func (f *formFile) Read(buffer []byte) (int, error) {
	count, err := f.part.Read(buffer)
	if err == io.EOF {
		for f.body.N, err = maxFormFieldBytes, nil; err == nil; {
			var field *multipart.Part
			if field, err = f.form.NextRawPart(); err == nil {
				err = f.request.checkLateField(field)
			}
		}
	}
	if _, isTranslated := errors.AsType[apiError](err); err != nil && err != io.EOF && !isTranslated {
		err = errMalformedPOST.withMessage("The form lacks its closing boundary within %d bytes after the file: %v.",
			maxFormFieldBytes, err)
	}
	return count, err
}

// convertFormFields adds the headers whose form fields have another name and syntax.
func convertFormFields(fields http.Header) error {
	if acl := fields.Get("Acl"); acl != "" {
		if err := addFormField(fields, "X-Amz-Acl", acl); err != nil {
			return err
		}
	}
	if text := fields.Get("Tagging"); text != "" {
		var document taggingXML
		if err := decodeXML([]byte(text), "Tagging", &document); err != nil {
			return err
		}
		tags := make(url.Values)
		for _, tag := range document.TagSet.Tag {
			tags.Add(tag.Key, tag.Value)
		}
		return addFormField(fields, "X-Amz-Tagging", tags.Encode())
	}
	return nil
}

func (r *request) writePostResponse(etag string) error {
	if redirect, err := url.Parse(r.Header.Get("success_action_redirect")); err == nil && redirect.IsAbs() {
		if redirect.RawQuery != "" {
			redirect.RawQuery += "&"
		}
		redirect.RawQuery += "bucket=" + r.bucketName + "&key=" + url.QueryEscape(r.key) + "&etag=" + url.QueryEscape(etag)
		r.setHeader("Location", redirect.String())
		return r.writeStatus(http.StatusSeeOther)
	}
	r.setHeader("Location", r.formatObjectURL())
	switch r.Header.Get("success_action_status") {
	case "200":
		return r.writeStatus(http.StatusOK)
	case "201":
		document := struct {
			Location, Bucket string
			Key              keyXML
			ETag             string
		}{r.formatObjectURL(), r.bucketName, keyXML(r.key), etag}
		return r.writeXMLWithStatus(http.StatusCreated, xml.Name{Local: "PostResponse"}, document)
	}
	return r.writeStatus(http.StatusNoContent)
}

func (r *request) formatObjectURL() string {
	prefix := "http://" + r.Host + "/"
	if r.TLS != nil {
		prefix = "https://" + r.Host + "/"
	}
	if r.hostBucket == "" {
		prefix += r.bucketName + "/"
	}
	return string(auth.AppendEscapedPath([]byte(prefix), r.key))
}
