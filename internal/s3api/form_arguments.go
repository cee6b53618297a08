package s3api

import (
	"io"
	"mime/multipart"
	"net/http"
	"strings"

	"github.com/poolstore/poolstore/internal/auth"
)

// checkFormRequest refuses the headers and parameters that a form must carry as fields, where its policy covers them.
func checkFormRequest(r *request) error {
	if err := refuseUnsupportedProtections(r.Method, r.Header); err != nil {
		return err
	}
	for name, values := range r.Header {
		if (findHeaderRule(name) != nil || name == "Content-Encoding") && !r.hasOnlyNeutralValues(name, values) {
			return errInvalidArgument.withMessage("A form must carry %s as a field, not as a header.", strings.ToLower(name))
		}
	}
	if auth.HasQueryHeaders(r.query) {
		return errInvalidArgument.withMessage("A form must carry x-amz-* and other headers as fields, not in its URL.")
	}
	return nil
}

// addFormField refuses a second value, because the policy checks only one.
func addFormField(fields http.Header, name, value string) error {
	if values := fields.Values(name); len(values) > 0 && values[0] != value {
		return errInvalidArgument.withMessage("The form has several values of the field %.64q.", name)
	}
	fields.Set(name, value)
	return nil
}

// checkFileEncoding refuses an encoding that would be stored in place of the file's content.
func checkFileEncoding(fields http.Header, file *multipart.Part) error {
	if auth.HasChunkedEncoding(fields) {
		return errInvalidArgument.withMessage("The file of a form cannot have the Content-Encoding aws-chunked.")
	}
	switch encoding := file.Header.Get("Content-Transfer-Encoding"); strings.ToLower(encoding) {
	case "", "binary", "8bit", "7bit":
		return nil
	default:
		return errInvalidArgument.withMessage("The file of a form cannot have the Content-Transfer-Encoding %.32q.", encoding)
	}
}

// checkLateField refuses a field after the file that would have changed the upload before it. r.Header has the
// fields before the file. Others, such as the submit button's, are ignored.
func (r *request) checkLateField(field *multipart.Part) error {
	name := http.CanonicalHeaderKey(field.FormName())
	if name != "File" && name != "Key" && name != "Acl" && name != "Tagging" && !isWriteArgument(name) {
		return nil
	}
	value, err := io.ReadAll(field)
	if err != nil {
		return err
	}
	if earlier := r.Header[name]; name != "File" && (earlier == nil && r.isNeutralValue(name, string(value)) ||
		earlier != nil && earlier[0] == string(value)) {
		return nil
	}
	return errInvalidArgument.withMessage("The field %.64q follows the form's file, which must be its only file and its last field.", field.FormName())
}
