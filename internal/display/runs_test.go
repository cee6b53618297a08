package display

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
)

func TestFailureTableNamesAnUpload(t *testing.T) {
	require.Contains(t, fmt.Sprint(TabulateFailures([]admin.Failure{{UploadID: "0123"}}).Rows), "upload 0123")
}
