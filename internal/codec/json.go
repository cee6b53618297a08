package codec

import (
	"bytes"
	"encoding/json"
	"fmt"
)

// DecodeJSON is json.Unmarshal for stored or replicated data, of which nothing may be
// dropped: an unknown field or a trailing byte is an error that matches ErrMalformed.
func DecodeJSON(data []byte, value any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	if trailingCount := int64(len(data)) - decoder.InputOffset(); trailingCount > 0 {
		return fmt.Errorf("%w: %d trailing bytes", ErrMalformed, trailingCount)
	}
	return nil
}
